// What an operator sees while the array changes its size.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { eventually } from "./array";
import { button, cell, panel, setPowerLimit } from "./browser";
import { array, deskOf, statusOf, useControlRoom } from "./control_room";

describe("when the array grows and shrinks", () => {
  useControlRoom();

  it("follows on a page that stays open, and leaves a retired turbine out of orders", async () => {
    const page = await deskOf("olga", "array");
    await array.tidal("grow", "--turbines", "8", "--hosts", "7");
    await cell(page, 7).waitFor();
    await array.tidal("retire", "--turbine", "6");
    await cell(page, 6, "Retired").waitFor();
    await panel(page, "Commanded").getByText("21 of 21 replicas").waitFor();

    await button(page, "All").click();
    assert.equal(await cell(page, 6).getAttribute("aria-selected"), "false");
    await setPowerLimit(page, 250);
    await eventually("the limit", async () => (await statusOf(7)).power_limit_w === 250_000);
    await page.goto(`${array.gateways[0]}/#/cluster/2`);
    await page.waitForTimeout(1500);
  });
});
