// Nothing else that the page does may take away its Stop, or hold it up.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { eventually } from "./array";
import { button, logIn, panel } from "./browser";
import { loggedInPage, statusOf, useLiveArray, visit } from "./fixture";

const untilStopped = (turbine: number) =>
  eventually("the stop", async () => (await statusOf(turbine)).run === false);

/** A page in which this path answers with `json`. The errors that it survives do not fail the test. */
async function pageThatFails(route: string, path: string, json: object) {
  const page = await visit(route, async (blank) => {
    await blank.route(`**/api/v1${path}`, (call) => call.fulfill({ json }));
    await blank.addInitScript("window.reportError = () => {}");
  });
  await logIn(page, "olga");
  await page.getByText("This page has failed").waitFor();
  return page;
}

describe("a stop", () => {
  useLiveArray();

  it("follows a visit to the logbook in a page that is no secure context", async () => {
    const page = await loggedInPage("olga", "logbook", (page) =>
      page.addInitScript("delete Crypto.prototype.randomUUID"),
    );
    for (const text of ["Divers due", "Divers down"]) {
      await page.getByLabel("Text").fill(text);
      await button(page, "Write").click();
      await panel(page, "Logbook").getByText(text).waitFor();
    }
    await page.getByRole("link", { name: "Turbine", exact: true }).click();
    await button(page, "Stop").click();
    await untilStopped(0);
  });

  it("can be given on a turbine's page that has failed, and on the next page", async () => {
    const page = await pageThatFails("turbine/1", "/turbines/1/history?*", {});
    await button(page, "Stop turbine 1").click();
    await untilStopped(1);
    await page.getByText(/^Applied/).waitFor();

    await page.evaluate("location.hash = '#/turbine/2'");
    await button(page, "Stop").waitFor();
    await page.keyboard.press("Shift+S");
    await untilStopped(2);
  });

  it("can be given to all turbines on the Array page after it has failed", async () => {
    const page = await pageThatFails("array", "/alarms?*", { alarms: 0 });
    await button(page, "Select all").click();
    await page.getByRole("button", { name: /^Stop .*turbines/ }).click();
    await untilStopped(0);
    await untilStopped(5);
  });

  it("has connections left for it while many alarms are acknowledged", async () => {
    const alarm = { priority: "low", state: "unacknowledged", turbines: [], hosts: [], stops: [] };
    const alarms = Array.from({ length: 20 }, (_, id) => ({ ...alarm, id, raised_utc_ms: 0 }));
    const page = await loggedInPage("olga", "alarms", async (page) => {
      await page.route("**/alarms?show=*", (call) => call.fulfill({ json: { alarms } }));
      await page.addInitScript(() => {
        const plainFetch = fetch;
        const held: (() => void)[] = [];
        Object.assign(window, { held });
        window.fetch = (url, options) =>
          `${url}`.includes("/acknowledge")
            ? new Promise((answer) => held.push(() => answer(new Response("{}"))))
            : plainFetch(url, options);
      });
    });
    await button(page, "Acknowledge all shown").click();
    for (let answered = 0; answered < alarms.length; answered++) {
      const underWay = await eventually("a call", () => page.evaluate<number>("held.length"));
      assert.ok(underWay <= 2, `${underWay} are under way`);
      await page.evaluate("held.shift()()");
    }
    await page.getByText("20 alarms acknowledged").waitFor();
  });
});
