// A stop, a lock, a lower limit and the login before them reach any sound gateway, and whoever gave
// them sees what became of them.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./array";
import { button, liveFrom, logIn, panel, phone } from "./browser";
import { array, loggedInPage, statusOf, useNamedArray, visit } from "./fixture";

const atFirst = (path: string) => `${array.gateways[0]}/api/v1/${path}`;

/** No call times out, so only a page that turns to the next gateway by itself gets an answer. */
const withoutLongTimeouts = (page: Page) =>
  page.addInitScript(() => {
    const timeout = AbortSignal.timeout.bind(AbortSignal);
    AbortSignal.timeout = (wait_ms) => timeout(wait_ms > 5000 ? 3_600_000 : wait_ms);
  });

describe("an operator who must stop a turbine", () => {
  useNamedArray();

  it("logs in though the page's gateway hangs", async () => {
    const page = await visit("array", withoutLongTimeouts);
    await page.locator("[name=name]:focus").waitFor();
    array.signal("STOP", "gateway 0");
    await logIn(page, "olga");
    await liveFrom(page, array.gateways[1]!);
  });

  it("logs in where the turbines are heard, though a cut-off gateway takes the login", async () => {
    const json = { name: "olga", role: "operator", token: "only-here", outcome: "one_copy" };
    const page = await visit("array");
    await page.route(atFirst("session?*"), (route) => route.fulfill({ status: 201, json }));
    await logIn(page, "olga");
    await liveFrom(page, array.gateways[1]!);
  });

  it("logs in again though strangers behind its proxy have used up the tries", async () => {
    const page = await loggedInPage("erin", "array");
    await button(page, "Log out").click();
    for (const gateway of array.gateways) {
      const body = JSON.stringify({ name: "erin", password: "a guess" });
      const guess = () => fetch(`${gateway}/api/v1/session`, { method: "POST", body });
      await eventually("the limit", async () => (await guess()).status === 429);
    }
    await logIn(page, "erin");
    await page.getByText("Live from").waitFor();
  });

  it("limits the export though the gateway in use hangs, and sees that it is pending", async () => {
    const page = await loggedInPage("olga", "array", withoutLongTimeouts);
    await page.route(`${array.gateways[1]}/api/v1/export-limit?*`, async (route) => {
      await page.getByText("Export limit: pending").waitFor();
      await route.continue();
    });
    await liveFrom(page, array.gateways[0]!);
    await button(page, "Change").click();
    await page.getByLabel("Limit, in MW", { exact: true }).fill("1.2");
    await button(page, "Next").click();
    array.signal("STOP", "gateway 0");
    await button(page, "Confirm").press("Enter");
    await page.getByText("The export limit is 1.20 MW").waitFor();
    assert.equal((await array.call("/export-limit", undefined, 1)).limit_w, 1_200_000);
  });

  it("stops it though a proxy refuses in a gateway's words", async () => {
    const page = await loggedInPage("olga", "turbine/1");
    const refusal = { status: 403, json: { detail: "denied by policy" } };
    await page.route(atFirst("setpoints?*"), (route) => route.fulfill(refusal));
    await button(page, "Stop").click();
    await eventually("the stop", async () => (await statusOf(1)).run === false);
  });

  it("stops it and lowers the export limit, whatever a proxy answers", async () => {
    await array.call("/export-limit", { limit_w: 1_200_000 });
    const page = await loggedInPage("olga", "array");
    for (const [index, status] of [400, 401, 429, 504].entries()) {
      const refusal = { status, headers: { Vary: "Origin" }, json: { detail: "by policy" } };
      await page.unrouteAll();
      await page.route(atFirst("export-limit?*"), (route) => route.fulfill(refusal));
      await page
        .getByText(`${(1.2 - 0.1 * index).toFixed(2)} MW`)
        .first()
        .waitFor();
      const limit_mw = (1.1 - 0.1 * index).toFixed(2);
      await button(page, "Change").click();
      await page.getByLabel("Limit, in MW", { exact: true }).fill(limit_mw);
      await button(page, "Next").click();
      await button(page, "Confirm").press("Enter");
      await page.getByText(`The export limit is ${limit_mw} MW`).waitFor();
    }
    const turbine = await loggedInPage("olga", "turbine/3");
    const refusal = { status: 400, json: { detail: "by policy" } };
    await turbine.route(atFirst("setpoints?*"), (route) => route.fulfill(refusal));
    await button(turbine, "Stop").click();
    await eventually("the stop", async () => (await statusOf(3)).run === false);
  });

  it("sees on a phone's screen that a stop has failed, and whose", async () => {
    const page = await visit("turbine/2", undefined, phone);
    await logIn(page, "olga");
    await panel(page, "Maintenance locks").getByText("None").waitFor();
    await page.route("**/setpoints?*", (route) => route.abort());
    await button(page, "Stop").evaluate((stop) => stop.scrollIntoView({ block: "end" }));
    await button(page, "Stop").tap();
    const warning = page.getByRole("status").getByText("Stop · Turbine A03 · Unknown");
    const { y, height } = (await warning.boundingBox())!;
    assert.ok(y > 0 && y + height < phone.viewport.height);
  });

  it("locks it though the gateway in use hangs, whose copy then never applies", async () => {
    const page = await loggedInPage("olga", "turbine/0", withoutLongTimeouts);
    await liveFrom(page, array.gateways[0]!);
    await button(page, "Lock").click();
    await page.getByLabel("Reason").fill("divers");
    const first = page.waitForRequest("**/lock?*");
    array.signal("STOP", "gateway 0");
    await page.keyboard.press("Enter");
    await eventually("the lock", async () => (await statusOf(0, 1)).locks?.length);
    assert.match((await first).url(), /unless_hung=1&last_cycle=\d+&/);
  });

  it("can order the stop while its cold start is blocked, and sees the outcome", async () => {
    const page = await loggedInPage("olga", "turbine/4");
    array.signal("STOP", "turbine 4 seat 2");
    array.signal("KILL", "turbine 4 seat [01]");
    await page.getByText("An engineer can force a cold start").waitFor();
    await button(page, "Stop").waitFor();
    await page.keyboard.press("Shift+S");
    await panel(page, "Your changes")
      .getByText(/^(Refused|Unknown)/)
      .waitFor();
  });
});
