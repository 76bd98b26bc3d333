// What every browser test stands on: a small live array, a browser, and three people.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { Frame } from "../src/api/live";
import type { Got } from "../src/api/types";
import { eventually, password, startArray, type LiveArray } from "./array";
import { cell, launch, logIn, open } from "./browser";

export const turbines = 6;
const people = { vic: "viewer", olga: "operator", erin: "engineer" };

export let array: LiveArray;
let browser: Browser;
let misdeeds: string[] = [];

/** Turbines that a test stops on purpose, and that must therefore not be restarted for it. */
export const leftAlone = new Set<number>();

// A shared machine may stall two replicas at once, and their turbine then rightly stops. These
// tests are about the page, so they restart it, as an operator would.
async function attend() {
  const status: Got<"/api/v1/status"> = await array.call("/status");
  const stopped = status.turbines.filter((one) => one.stop && !leftAlone.has(one.turbine));
  if (stopped.length > 0)
    await array.call("/restart", { turbines: stopped.map((one) => one.turbine) });
}

async function isWhole(gateway: number) {
  const summary: Frame["summary"] = await array.call("/summary", undefined, gateway);
  const { ledger }: Got<"/api/v1/gateways"> = await array.call("/gateways", undefined, gateway);
  return (
    summary.commanded === turbines &&
    summary.whole_replicas === 3 * turbines &&
    ledger === "current"
  );
}

const untilWhole = () =>
  eventually(
    "the array to be whole",
    async () => (await isWhole(0).catch(() => false)) && isWhole(1).catch(() => false),
  );

export function useControlRoom() {
  let attendant: NodeJS.Timeout;
  before(async () => {
    [array, browser] = await Promise.all([
      startArray("--turbines", `${turbines}`, "--hosts", "6"),
      launch(),
    ]);
    attendant = setInterval(() => attend().catch(() => {}), 500);
    await untilWhole();
    for (const [name, role] of Object.entries(people))
      await array.call("/accounts", { name, role, password });
  });
  beforeEach(async () => {
    leftAlone.clear();
    misdeeds = [];
    await untilWhole();
    await array.call("/setpoints", { turbines: "all", run: true, power_limit_w: 500_000 });
  });
  afterEach(async () => {
    array.signal("CONT", "tidal-");
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(misdeeds, []);
  });
  after(async () => {
    clearInterval(attendant);
    await Promise.all([browser.close(), array.stop()]);
  });
}

/** Any test fails if its page throws, breaks its policy, or asks anything of anyone but a gateway. */
export async function visit(path = "", prepare?: (page: Page) => Promise<unknown>) {
  const page = await open(browser);
  page.on("pageerror", (error) => misdeeds.push(`${error.stack}`));
  page.on(
    "console",
    (line) => /Content.Security.Policy/.test(line.text()) && misdeeds.push(line.text()),
  );
  page.on("request", (request) => {
    const { origin, protocol } = new URL(request.url());
    if (protocol !== "data:" && !array.gateways.includes(origin)) misdeeds.push(request.url());
  });
  await prepare?.(page);
  await page.goto(`${array.gateways[0]}/#/${path}`);
  return page;
}

export async function deskOf(
  name: keyof typeof people,
  path = "",
  prepare?: (page: Page) => Promise<unknown>,
) {
  const page = await visit(path, prepare);
  await logIn(page, name);
  await (
    path ? page.getByText("Live from") : cell(page, 0, "").and(page.locator(":not(.hatched)"))
  ).waitFor();
  return page;
}

export const statusOf = (
  turbine: number,
  gateway = 0,
): Promise<Got<"/api/v1/turbines/{turbine}">> =>
  array.call(`/turbines/${turbine}`, undefined, gateway);
