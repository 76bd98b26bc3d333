// The page never shows stale data as live or an unknown outcome as known, and survives the loss of
// any one gateway.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { eventually } from "./array";
import { button, cell, liveFrom, panel, setPowerLimit } from "./browser";
import { array, loggedInPage, statusOf, useLiveArray } from "./fixture";

const isMarkedStale = (page: Page) => page.getByText("Data is stale").isVisible();

/** A page whose clock stands still, while the gateways hang, so that no test depends on timing. */
async function frozenPage() {
  const page = await loggedInPage("olga", "", (page) => page.clock.install());
  await page.clock.pauseAt((await page.evaluate(() => Date.now())) + 500);
  await page.getByText("Live from").waitFor();
  array.signal("STOP", "tidal-gateway");
  await sleep(300);
  assert.ok(!(await isMarkedStale(page)));
  return page;
}

describe("when gateways fail", () => {
  useLiveArray();

  for (const signal of ["KILL", "STOP"] as const) {
    it(`moves to the other gateway after a SIG${signal}, and stays logged in`, async () => {
      const page = await loggedInPage("olga", "turbine/0");
      await liveFrom(page, array.gateways[0]!);
      array.signal(signal, "gateway 0");
      await liveFrom(page, array.gateways[1]!);
      await setPowerLimit(page, 120);
      await page.getByText(/^Applied/).waitFor();
      assert.equal((await statusOf(0, 1)).power_limit_w, 120_000);
    });
  }

  it("moves from a gateway that hears fewer turbines than the other", async () => {
    const page = await loggedInPage("olga", "turbine/0");
    await liveFrom(page, array.gateways[0]!);
    await page.route(`${array.gateways[0]}/api/v1/cycles`, async (route) => {
      const json = await (await route.fetch()).json();
      await route.fulfill({ json: { ...json, unheard: [0, 1] } });
    });
    await liveFrom(page, array.gateways[1]!);
    await page.unrouteAll({ behavior: "wait" });
  });

  it("sends a lock and a stop with eight tabs open, and keeps them all live", async () => {
    const page = await loggedInPage("olga", "turbine/4");
    const tabs = [page];
    while (tabs.length < 8) {
      const opened = page.waitForEvent("popup");
      await page.evaluate(() => void open("#/logbook")); // which inherits the login
      tabs.push(await opened);
      await tabs.at(-1)!.getByText("Live from").waitFor();
    }
    await button(page, "Lock").click();
    await page.getByLabel("Reason").fill("divers");
    await button(page.getByRole("dialog"), "Lock").click();
    await eventually("the lock", async () => (await statusOf(4)).locks?.length);
    array.signal("STOP", "gateway 1");
    for (const tab of tabs) await liveFrom(tab, array.gateways[0]!);
    await page.getByLabel("Next turbine").click();
    await page.getByRole("heading", { name: "Turbine 5" }).waitFor();
    await button(page, "Stop").click();
    await eventually("the stop", async () => (await statusOf(5)).run === false);
    array.signal("CONT", "gateway 1");

    // One of these has the stream, unless the last has.
    for (const tab of tabs.slice(0, -1)) await tab.goto("about:blank");
    array.signal("STOP", "gateway 0");
    await liveFrom(tabs.at(-1)!, array.gateways[1]!);
    array.signal("CONT", "gateway 0");
    await eventually("the unlock", async () => {
      const known_stops = (await array.call("/cycles")).known_stops.slice(4, 5);
      await array.call("/unlock", { turbines: [4], holder: "olga", reason: "done", known_stops });
      return (await array.call("/locks")).locks.length === 0;
    });
  });

  // A browser never freezes a page that Playwright drives, so this only tells it that it will be.
  it("gives up its stream's connection before the browser freezes it", async () => {
    const page = await loggedInPage("olga", "turbine/4", (page) =>
      page.addInitScript(() => {
        const plainFetch = fetch;
        window.fetch = async (url, options) => {
          const response = await plainFetch(url, options);
          if (`${url}`.endsWith("/stream")) Object.assign(window, { stream: options!.signal });
          return response;
        };
      }),
    );
    const freeze = `(() => {
      if (stream.aborted) return undefined;
      document.dispatchEvent(new Event("freeze"));
      return { isClosed: stream.aborted };
    })()`;
    const frozen = await eventually("an open stream", () => page.evaluate(freeze));
    assert.deepEqual(frozen, { isClosed: true });
  });

  it("sees no conflict in an edit that began while the data was stale", async () => {
    const { results } = await array.call("/setpoints", { turbines: [0], power_limit_w: 410_000 });
    const [{ revision }] = results;
    const page = await loggedInPage("olga", "turbine/0");
    await panel(page, "Setpoints").getByText("410 kW").waitFor();
    array.signal("STOP", "tidal-gateway");
    await page.getByText("Data is stale").waitFor();
    await page.getByLabel("New power limit").fill("110");
    array.signal("CONT", "tidal-gateway");
    await button(page, "Set power limit").click();
    const sent = page.waitForRequest("**/setpoints?*");
    await page.getByRole("dialog").getByText("410 kW").waitFor();
    await button(page, "Confirm").click();
    assert.deepEqual((await sent).postDataJSON().if_revision, [revision]);
  });

  it("applies a change once, though its first answer was lost", async () => {
    const page = await loggedInPage("olga", "turbine/1");
    const first = new Promise<number>((resolve) =>
      page.route(`${array.gateways[0]}/api/v1/setpoints?*`, async (route) => {
        resolve((await (await route.fetch()).json()).results[0].revision);
        await route.abort();
      }),
    );
    await setPowerLimit(page, 130);
    await page.getByText(/^Applied/).click();
    await page.getByRole("row", { name: new RegExp(`Applied .* ${await first}$`) }).waitFor();
  });

  it("gives a change again that a gateway's slow disk has let expire", async () => {
    const page = await loggedInPage("olga", "turbine/1");
    let first: string | undefined;
    await page.route("**/setpoints?*", async (route) => {
      const { id } = route.request().postDataJSON();
      if (id !== (first ??= id)) return route.continue();
      await sleep(500);
      const response = await route.fetch();
      await route.fulfill({ response, json: { ...(await response.json()), slow_disk: true } });
    });
    await setPowerLimit(page, 135);
    await page.getByText(/^Applied/).waitFor();
    assert.equal((await statusOf(1)).power_limit_w, 135_000);
    await page.unrouteAll({ behavior: "wait" });
  });

  it("calls a change unknown if no gateway answers, even though it was applied", async () => {
    const page = await loggedInPage("olga", "turbine/2");
    await page.route("**/setpoints?*", (route) => route.fetch().then(() => route.abort()));
    await setPowerLimit(page, 140);
    await panel(page, "Setpoints").getByText("140 kW").waitFor();
    await page.getByText("Unknown: no gateway answered. It may have been applied").waitFor();
  });

  it("does not repeat a change to the webhook, whose first copy may yet arrive", async () => {
    await array.call("/webhook", { url: "http://127.0.0.1:9/" });
    const page = await loggedInPage("erin", "alarms");
    await page.route(`${array.gateways[0]}/api/v1/webhook?*`, (route) => route.abort());
    await button(page, "Turn off").click();
    await button(page, "Confirm").click();
    await page.getByText("it is unknown whether this was done").waitFor();
    assert.notEqual((await array.call("/webhook")).state, "off");
    await array.tidal("webhook", "off");
  });

  it("gets a stop through a link so slow that other changes expire on it", async () => {
    const page = await loggedInPage("olga", "turbine/3");
    await page.route("**/setpoints?*", (route) => sleep(600).then(() => route.continue()));
    await button(page, "Stop").click();
    await page.getByText(/^Applied/).waitFor();
    assert.equal((await statusOf(3)).run, false);
  });

  it("dates a change by its turbine's own cycle, where that is not the array's", async () => {
    const ahead = 1_000_000;
    const page = await loggedInPage("olga", "turbine/1");
    let answered = 0;
    await page.route("**/cycles", async (route) => {
      const json = await (await route.fetch()).json();
      json.cycles[1] += ahead;
      await route.fulfill({ json });
      answered++;
    });
    await eventually("the page has read the cycles", () => answered > 1);
    const sent = page.waitForRequest("**/setpoints?*");
    await setPowerLimit(page, 150);
    assert.ok((await sent).postDataJSON().expires_cycle[0] > ahead);
    await page.unrouteAll({ behavior: "wait" });
  });

  it("marks all data stale within a second of the stream's hanging", async () => {
    const page = await frozenPage();
    await page.clock.runFor(900);
    assert.ok(await isMarkedStale(page));
    assert.ok(await cell(page, 0, "No current data").isVisible());
    assert.match(await panel(page, "Power").innerText(), /– MW/);

    array.signal("CONT", "tidal-gateway");
    await page.clock.resume();
    await page.getByText("Live from").waitFor();
  });

  it("marks it stale the moment that a sleeping tab is looked at", async () => {
    const page = await frozenPage();
    await page.clock.setSystemTime(Date.now() + 3_600_000); // and no timer has run
    await page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
    assert.ok(await isMarkedStale(page));
  });

  it("draws a gap in history as a gap", async () => {
    const page = await loggedInPage("olga", "turbine/5");
    await button(page, "10 min").click(); // so that no earlier gap leaves the picture
    const trend = page.getByRole("img", { name: "Flow" });
    const gaps = async () =>
      Number((await trend.getAttribute("aria-label"))!.match(/(\d+) gap/)![1]);
    const before = await gaps();
    array.signal("STOP", "turbine 5 seat");
    await page.getByTestId("state").getByText("Not heard").waitFor();
    await eventually("another gap", async () => (await gaps()) > before);
  });
});
