// The farm's export limit, as an operator sets, watches and lifts it.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { eventually } from "./array";
import { button, cell, panel, setPowerLimit } from "./browser";
import { array, loggedInPage, statusOf, useLiveArray } from "./fixture";

describe("the export limit", () => {
  useLiveArray();

  it("is set and lifted apart from a turbine's own limit, and audited", async () => {
    const page = await loggedInPage("olga", "array");
    const limit = panel(page, "Export limit");
    await limit.getByText("The farm may produce all that it can").waitFor();
    await cell(page, 2).click();
    await setPowerLimit(page, 250);

    await button(page, "Change").click();
    await page.getByLabel("Limit, in MW", { exact: true }).fill("1.2");
    await page.getByLabel("Ramp, in MW/min").fill("60");
    await button(page, "Next").click();
    await button(page, "Confirm").click();
    await limit.getByText("set by olga").waitFor();
    await limit.getByText(/^1.20 MW/).waitFor();
    await panel(page, "Selection").getByText("199 kW saved").waitFor();
    assert.match((await array.tidal("export-limit")).stdout, /limit +1.200 MW, set by olga/);

    const watcher = await loggedInPage("vic", "array");
    await panel(watcher, "Export limit").getByText("set by olga").waitFor();
    assert.equal(await button(watcher, "Lift").count(), 0);

    await button(page, "Lift").click();
    await button(page, "Confirm").click();
    await eventually("no cap", async () => (await statusOf(2)).export_cap_w === undefined);
    assert.equal((await statusOf(2)).power_limit_w, 250_000);
    await page.goto(`${array.gateways[0]}/#/audit`);
    await page.getByText("off, ramp 60 MW/min").first().waitFor();
  });

  it("sends the ramp that it showed, and replaces no order that it did not show", async () => {
    const page = await loggedInPage("olga", "array");
    const { ramp_w_s } = await array.call("/export-limit");
    await button(page, "Change").click();
    await page.getByLabel("Limit, in MW", { exact: true }).fill("0.3");
    await array.tidal("export-limit", "1.4MW", "--ramp", "10kW/min");
    await button(page, "Next").click();
    const sent = page.waitForRequest((request) => request.method() === "POST");
    await button(page, "Confirm").click();
    assert.equal((await sent).postDataJSON().ramp_w_s, ramp_w_s);
    await page.getByText("someone else changed the export limit first").waitFor();
    assert.equal((await array.call("/export-limit")).limit_w, 1_400_000);
  });
});
