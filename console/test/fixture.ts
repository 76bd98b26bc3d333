// What the browser tests share: a small live array, a browser, and an account for each role.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach } from "node:test";
import type { Browser, BrowserContextOptions, Page } from "playwright-core";
import type { GetBody } from "../src/api/gateways";
import type { Frame } from "../src/api/live";
import { eventually, password, startArray, type LiveArray } from "./array";
import { cell, launch, logIn, open } from "./browser";

export const turbines = 6;
const people = { vic: "viewer", olga: "operator", erin: "engineer" };

export let array: LiveArray;
let browser: Browser;
let violations: string[] = [];

async function isHealthy(gateway: number) {
  const summary: Frame["summary"] = await array.call("/summary", undefined, gateway);
  const { ledger }: GetBody<"/api/v1/gateways"> = await array.call("/gateways", undefined, gateway);
  return (
    summary.commanded === turbines &&
    summary.whole_replicas === 3 * turbines &&
    ledger === "current"
  );
}

async function untilHealthy(meanwhile?: () => Promise<unknown>) {
  try {
    await eventually("the array to be healthy", async () => {
      await meanwhile?.().catch(() => {});
      return (await isHealthy(0).catch(() => false)) && isHealthy(1).catch(() => false);
    });
  } catch (error) {
    const paths = ["/summary", "/gateways", "/turbines/0"];
    const state = await Promise.all(paths.map((path) => array.call(path).catch(String)));
    throw new Error(`${error}: ${JSON.stringify(state)}`);
  }
}

/** A machine that stalls for half a second latches turbines, which must not fail every later test. */
async function restartAfterLostControl() {
  for (let turbine = 0; turbine < turbines; ++turbine) {
    const cause = (await statusOf(turbine)).stop?.cause;
    if (cause !== "watchdog" && cause !== "no_majority") continue;
    console.log(`Turbine ${turbine} had lost its controllers, and is restarted.`);
    await array.call("/restart", { turbines: [turbine] });
  }
}

/** Its turbines and hosts have no names, so that tests find them by their numbers. */
export const useLiveArray = (...flags: string[]) => useNamedArray("--no-names", ...flags);

export function useNamedArray(...flags: string[]) {
  before(async () => {
    [array, browser] = await Promise.all([
      startArray("--turbines", `${turbines}`, "--hosts", "6", ...flags),
      launch(),
    ]);
    await untilHealthy();
    for (const [name, role] of Object.entries(people)) {
      const answer = await array.call("/accounts", { name, role, password });
      assert.ok(answer.outcome, JSON.stringify(answer));
    }
  });
  beforeEach(async () => {
    violations = [];
    await untilHealthy(restartAfterLostControl);
    await array.call("/setpoints", { turbines: "all", run: true, power_limit_w: 500_000 });
  });
  afterEach(async () => {
    array.signal("CONT", "tidal-");
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(violations, []);
  });
  after(async () => {
    await Promise.all([browser.close(), array.stop()]);
  });
}

/**
 * Any test fails if its page throws, breaks its security policy, or calls anything but a gateway.
 */
export async function visit(
  path = "",
  prepare?: (page: Page) => Promise<unknown>,
  device?: BrowserContextOptions,
) {
  const page = await open(browser, device);
  page.on("pageerror", (error) => violations.push(`${error.stack}`));
  page.on(
    "console",
    (line) => /Content.Security.Policy/.test(line.text()) && violations.push(line.text()),
  );
  page.on("request", (request) => {
    const { origin, protocol } = new URL(request.url());
    if (protocol !== "data:" && !array.gateways.includes(origin)) violations.push(request.url());
  });
  await prepare?.(page);
  await page.goto(`${array.gateways[0]}/#/${path}`);
  return page;
}

export async function loggedInPage(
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
): Promise<GetBody<"/api/v1/turbines/{turbine}">> =>
  array.call(`/turbines/${turbine}`, undefined, gateway);
