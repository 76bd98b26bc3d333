// The page that shows every cycle of a turbine.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { button, panel } from "./browser";
import { loggedInPage, useLiveArray } from "./fixture";

/** A real one takes half a minute to end. */
const cycles = Array.from({ length: 9001 }, (_, row) => 4000 + row);
const stored = {
  ...{ id: "1-10000", turbine: 1, cycle: 10_000, state: "stored", utc_ms: 1_799_539_200_000 },
  ...{ cause: "bad_sensor", reason: "oil is stuck", cycle_us: 10_000, cycles },
  columns: [
    { name: "oil", unit: "degC", values: cycles.map((cycle) => cycle / 200) },
    { name: "oil.quality", unit: "", values: cycles.map((at) => (at < 9700 ? "good" : "stuck")) },
  ],
};

describe("every cycle of a turbine", () => {
  useLiveArray();

  it("is plotted live, with the signals that a viewer picks", async () => {
    const page = await loggedInPage("vic", "turbine/1");
    await page.getByRole("link", { name: "Every cycle" }).click();
    await page.getByRole("img", { name: "rotor_speed in rad/s" }).waitFor();
    await button(page, "pitch_demand").click();
    await page.getByRole("img", { name: "pitch_demand in deg" }).waitFor();
    assert.equal(await button(page, "Record now").count(), 0);
  });

  it("is recorded at an engineer's word", async () => {
    const page = await loggedInPage("erin", "recordings/2");
    await button(page, "Record now").click();
    await panel(page, "Recordings").getByText("Triggered by erin").waitFor();
    await panel(page, "Recordings").getByRole("link").nth(1).click();
    await page.getByRole("heading", { name: /^Triggered by erin, .* UTC/ }).waitFor();
  });

  it("shows a declared signal of a recording, and when it went bad", async () => {
    const page = await loggedInPage("vic", "recordings/1-10000", (blank) =>
      blank.route("**/api/v1/recordings/1-10000", (call) => call.fulfill({ json: stored })),
    );
    await page.getByRole("heading", { name: "oil is stuck, 2027-01-10 00:00:00 UTC" }).waitFor();
    await button(page, "oil").click();
    await page.getByRole("img", { name: "oil in degC, with 0 gaps" }).waitFor();
    await page.getByText("50 degC").waitFor();
    await page.getByRole("list", { name: "Not good" }).getByTitle("−3 s: oil: stuck").waitFor();
  });
});
