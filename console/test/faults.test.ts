// What an operator sees and does when controllers fail.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "./array";
import { button, cell, panel, setPowerLimit } from "./browser";
import { array, loggedInPage, statusOf, useLiveArray } from "./fixture";

const demoIsOver = () =>
  eventually("the last fault to end", async () => !(await array.call("/demo")).playing);

describe("when controllers fail", () => {
  useLiveArray();

  it("shows a lost leader, and who took over", async () => {
    const page = await loggedInPage("olga", "turbine/0");
    const leader = page.getByRole("row", { name: "Leading" }).getByRole("cell").first();
    const shown = await leader.textContent();
    const change = (replica: string | null) =>
      page
        .getByRole("list", { name: "Leader changes" })
        .getByTitle(`Replica ${replica} leads`)
        .last();
    // A late leader is replaced at any moment, so only the answer says which one was killed.
    const [answer] = await Promise.all([
      page.waitForResponse((it) => it.url().includes("/demo/faults?") && it.status() === 202),
      button(page, "Kill the leader").click(),
    ]);
    const first = `${(await answer.json()).seats[0]}`;
    await page.getByRole("row", { name: new RegExp(`^${first} .* Not heard`) }).waitFor();
    const second = await leader.textContent();
    assert.notEqual(second, first);
    await change(second).waitFor();
    if (first !== shown) await change(first).waitFor(); // the one that was killed did lead
  });

  it("shows a stop that was ridden through, and the limits in force", async () => {
    const page = await loggedInPage("vic", "turbine/5");
    await demoIsOver();
    array.signal("STOP", "turbine 5 seat");
    await sleep(100);
    array.signal("CONT", "turbine 5 seat");
    await panel(page, "Events").getByText("1 stop ridden through").first().waitFor();
    await page.getByText(/^[1-9]\d* stops? ridden through · 0 deputy commands/).waitFor();
    assert.equal((await statusOf(5)).stop, undefined);

    await page.getByRole("link", { name: "Cluster", exact: true }).click();
    await panel(page, "Without a majority").getByText("0 cycles").waitFor();
    await panel(page, "Without a majority").getByText("500 ms").waitFor();
  });

  it("leads from a safe stop's alarm to its recording, and on to a restart", async () => {
    const page = await loggedInPage("olga", "turbine/3");
    await demoIsOver();
    await button(page, "Lose two replicas").click();
    await page.getByTestId("state").getByText("Safe stop").waitFor();
    const { since } = (await statusOf(3)).stop!;

    await page.getByRole("link", { name: "Alarms", exact: true }).click();
    await page.getByRole("searchbox").fill("stop");
    const alarm = page.getByRole("row").filter({ has: page.locator(`[href="#/stop/3-${since}"]`) });
    await button(alarm, "Acknowledge").click();
    await alarm.getByText("Acknowledged by olga").waitFor();

    const showsTheRecording = async () => {
      await page.getByRole("list", { name: "Missed" }).getByRole("listitem").first().waitFor();
      await page.getByRole("list", { name: "Stopped" }).getByRole("listitem").first().waitFor();
      const [download] = await Promise.all([
        page.waitForEvent("download"),
        button(page, "Export CSV").click(),
      ]);
      assert.match(readFileSync(await download.path(), "utf8"), new RegExp(`^${since - 1},`, "m"));
    };
    await alarm.getByRole("link", { name: "Recording" }).click();
    await showsTheRecording();

    // As if the page's own gateway had died before it had any of the cycles.
    await page.route(`${array.gateways[0]}/api/v1/stops/*`, async (route) => {
      const json = await array.call(`/stops/3-${since}`);
      await route.fulfill({ json: { ...json, cycles: [] } });
    });
    await page.reload();
    await showsTheRecording();

    await page.getByRole("link", { name: "turbine 3" }).click();
    await eventually(
      "the unit to be fully redundant",
      async () => (await statusOf(3)).whole_replicas === 3,
    );
    await setPowerLimit(page, 200);
    const saved = page.getByText(/^Saved for cycle/);
    await saved.waitFor();
    await sleep(1000); // well past that cycle, a stopped turbine has still not applied it
    assert.ok(await saved.isVisible());
    await button(page, "Restart").click();
    await button(page, "Confirm").click();
    await page
      .getByText(/^Applied/)
      .nth(1)
      .waitFor();
    assert.equal((await statusOf(3)).stop, undefined);
  });

  it("names the earlier cause of an unproven stop before it restarts that", async () => {
    const page = await loggedInPage("olga", "turbine/4");
    await page.addInitScript(() => {
      const parse = JSON.parse;
      const stop = { turbine: 4, since: 7, cause: "unproven", earlier_cause: "overspeed" };
      JSON.parse = (text) => {
        const body = parse(text);
        return body?.awaiting_locks && body.stops ? { ...body, stops: [stop] } : body;
      };
    });
    await page.reload();
    await button(page, "Restart").click();
    await page.getByRole("dialog").getByText("Stopped before that").waitFor();
    assert.match((await page.getByRole("dialog").textContent())!, /4: .*speed/);
  });

  it("names an operator's earlier stop in the copy of a restart", async () => {
    await array.call("/setpoints", { turbines: [3], run: false });
    await eventually("the start", async () => {
      await array.call("/setpoints", { turbines: [3], run: true });
      return (await statusOf(3)).run;
    });
    const page = await loggedInPage("olga", "turbine/3");
    await demoIsOver();
    const polled = page.waitForResponse((it) => it.url().includes("/cycles") && it.ok());
    await button(page, "Lose two replicas").click();
    await page.getByTestId("state").getByText("Safe stop").waitFor();
    await polled;
    await page.route("**/restart?*", () => {});
    const copy = page.waitForRequest(
      (request) => request.url().includes("/restart?") && !request.postDataJSON().first_attempt,
    );
    await button(page, "Restart").click();
    await button(page, "Confirm").click();
    const { known_stops } = (await copy).postDataJSON();
    const operatorsStop = (known: string) => known.split(":")[0];
    const expected = operatorsStop((await array.call("/cycles")).known_stops[3]);
    assert.deepEqual(known_stops?.map(operatorsStop), [expected]);
    await demoIsOver();
    await eventually("the restart", async () => {
      await array.call("/restart", { turbines: [3] });
      return (await statusOf(3)).stop === undefined;
    });
  });

  it("shows a stalled host, and lets its alarm be shelved", async () => {
    const page = await loggedInPage("olga", "cluster/2");
    await demoIsOver();
    await button(page, "Stall this host").click();
    await page.getByRole("gridcell", { name: "Host 2: lost" }).waitFor();
    await page.getByRole("link", { name: "Alarms", exact: true }).click();
    const alarm = page.getByRole("row", { name: /host 2 /i });
    await button(alarm.first(), "Shelve").click();
    await page.getByLabel("Reason").fill("a fan is on order");
    await page.keyboard.press("Enter");
    await button(page, "Shelved").click();
    await alarm.getByText("a fan is on order").waitFor();
  });

  it("lets an engineer force the cold start of a blocked unit", async () => {
    const page = await loggedInPage("erin");
    array.signal("STOP", "turbine 4 seat 2");
    array.signal("KILL", "turbine 4 seat [01]");
    await cell(page, 4, "Cold start blocked").dblclick();
    await button(page, "Force a cold start").click();
    await button(page, "Confirm").click();
    await panel(page, "Replicas").getByText("Leading").waitFor();
  });
});
