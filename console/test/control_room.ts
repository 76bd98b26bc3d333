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

export function useControlRoom(...flags: string[]) {
  before(async () => {
    [array, browser] = await Promise.all([
      startArray("--turbines", `${turbines}`, "--hosts", "6", ...flags),
      launch(),
    ]);
    await untilWhole();
    for (const [name, role] of Object.entries(people))
      await array.call("/accounts", { name, role, password });
  });
  beforeEach(async () => {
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
