// The console silences no new stop, states nothing false, and blocks no order until a reload.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Schema } from "../src/api/gateways";
import { eventually, password } from "./array";
import { button, cell, liveFrom, panel, setPowerLimit } from "./browser";
import { array, loggedInPage, statusOf, turbines, useLiveArray } from "./fixture";

const alarms = async (show: string): Promise<Schema<"Alarm">[]> =>
  (await array.call(`/alarms?show=${show}`)).alarms;

async function restartAll() {
  await eventually("the restart", async () => {
    await array.call("/restart", { turbines: "all" });
    return (await array.call("/summary")).commanded === turbines;
  });
}

describe("the console", () => {
  useLiveArray();

  it("takes an order for several turbines after its stream was slow to open", async () => {
    const page = await loggedInPage("olga", "array", (page) =>
      page.route("**/api/v1/stream", (route) => sleep(250).then(() => route.continue())),
    );
    await cell(page, 0).click();
    await page.keyboard.press("Control+A");
    await setPowerLimit(page, 130);
    await page.getByText(/^Applied/).waitFor();
    assert.equal((await statusOf(turbines - 1)).power_limit_w, 130_000);
  });

  it("keeps a typed limit until it is confirmed, and only for its turbine", async () => {
    const page = await loggedInPage("olga", "turbine/2");
    const field = page.getByLabel("New power limit");
    await field.click();
    await page.keyboard.type("12\n");
    await button(page, "Cancel").click();
    await page.getByRole("dialog").waitFor({ state: "detached" });
    assert.equal(await field.inputValue(), "12");
    await page.keyboard.type("0\n");
    await button(page, "Confirm").click();
    await page.getByText(/^Applied/).waitFor();
    assert.equal((await statusOf(2)).power_limit_w, 120_000);
    await page.keyboard.type("77");
    assert.equal(await field.inputValue(), "77");
    await page.getByLabel("Next turbine").click();
    await page.getByRole("heading", { name: "Turbine 3" }).waitFor();
    assert.equal(await field.inputValue(), "");
  });

  it("names the token behind an action, and calls no late copy a refusal", async () => {
    const session = await array.call("/session", { name: "olga", password });
    const made = await array.call("/tokens", { name: "scada", role: "operator" }, 0, session.token);
    await array.call("/setpoints", { turbines: [4], power_limit_w: 140_000 }, 0, made.token);

    const page = await loggedInPage("olga", "turbine/4");
    await liveFrom(page, array.gateways[0]!);
    await page.getByLabel("New power limit").fill("150");
    await button(page, "Set power limit").click();
    array.signal("STOP", "gateway 0");
    await button(page, "Confirm").click();
    await button(page, "Stop").click();
    await eventually("the stop", async () => (await statusOf(4, 1)).run === false);
    await sleep(5000); // after which it must catch up before it takes a login's call
    array.signal("CONT", "gateway 0");
    await eventually("the late copies", async () => {
      const { entries } = await array.call("/audit?who=olga&limit=10", undefined, 1);
      return entries?.[0].gateway === 0; // it lists none while it catches up
    });
    await page.evaluate("location.hash = '#/audit'");
    await page.getByText("olga, by token scada").waitFor();
    await page.getByText("passed over this copy").first().waitFor();
    assert.equal(await page.getByText(/^Refused/).count(), 0);
  });

  it("sounds for a stop though the last one is shelved, and lists only that as shelved", async () => {
    const page = await loggedInPage("olga", "alarms");
    async function stop() {
      array.signal("STOP", "turbine 1 seat");
      await sleep(1200);
      array.signal("CONT", "turbine 1 seat");
      const { since } = await eventually("the stop", async () => (await statusOf(1)).stop);
      return eventually("its alarm", async () =>
        (await alarms("all")).find((one) => one.stops.includes(`1-${since}`)),
      );
    }
    await array.call(`/alarms/${(await stop()).id}/acknowledge`, {});
    await restartAll();
    await sleep(2000);
    const shelved = await stop();
    await array.call(`/alarms/${shelved.id}/shelve`, { for_s: 600, reason: "no boat" });
    assert.deepEqual(
      (await alarms("shelved")).map((one) => one.id),
      [shelved.id],
    );
    await restartAll();
    await eventually("the shelving to end", async () => (await alarms("shelved")).length === 0);
    for (const { id } of await alarms("current")) await array.call(`/alarms/${id}/acknowledge`, {});
    await sleep(2000);
    assert.equal((await stop()).shelved, undefined);
    await page.getByText("Turbine 1: safe stop").waitFor();
    await page.getByText("as after a power cut").waitFor();
    await button(page, "Silence").waitFor();

    await page.evaluate("location.hash = '#/turbine/1'");
    await panel(page, "Setpoints").getByText("as after a power cut").waitFor();
    await page.getByRole("link", { name: "Recording" }).first().click();
    await page.getByText("Whole stop").click();
    await page.getByText("−10 s").waitFor();
    await restartAll();
  });

  it("claims no limit and no lost order while most units lack a majority", async () => {
    await array.tidal("export-limit", "2MW");
    const page = await loggedInPage("olga", "array");
    array.signal("STOP", "seat [01]");
    await panel(page, "Export limit").getByText("Unknown").waitFor();
    await sleep(3000);
    const text = await page.locator("main").innerText();
    assert.doesNotMatch(text, /set it again|limit 0\.0 MW|run on two replicas/);
    assert.match(text, /lost too many replicas/);
    array.signal("CONT", "seat [01]");
    await restartAll();
    await array.tidal("export-limit", "off");
  });
});
