// A farm whose turbines are of two types.
import assert from "node:assert/strict";
import { appendFileSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";
import { eventually } from "./array";
import { button, cell, setPowerLimit } from "./browser";
import { array, loggedInPage, statusOf, useLiveArray } from "./fixture";

describe("a turbine that declares a signal", () => {
  useLiveArray();

  it("shows its past", async () => {
    const input = '\n[[input]]\nname = "oil"\nunit = "degC"\nmin = -5\nmax = 120\n';
    appendFileSync(join(array.folder, "up.toml"), input);
    const page = await loggedInPage("vic", "turbine/1");
    await button(page, "Their past").click();
    await page.getByRole("img", { name: "oil in degC" }).waitFor();
  });
});

describe("a farm of two types", () => {
  useLiveArray();

  it("shows and limits each turbine by its own ratings", async () => {
    const larger = readFileSync("../examples/types/tidal-1500.toml");
    appendFileSync(join(array.folder, "up.toml"), larger);
    await eventually("the new type", async () => {
      const { type, condition } = await statusOf(4);
      return type === "race_1500" && condition === "commanded";
    });
    const page = await loggedInPage("olga", "array");
    await page.getByLabel(/^Turbine 4: .*limit 500 kW/).waitFor();
    assert.doesNotMatch((await cell(page, 3).getAttribute("aria-label")) ?? "", /limit/);

    await cell(page, 4).click();
    await setPowerLimit(page, 1200);
    await eventually("its limit", async () => (await statusOf(4)).power_limit_w === 1_200_000);

    await page.goto(`${array.gateways[0]}/#/turbine/4`);
    await page.getByText("type race_1500").waitFor();
  });
});
