// A farm that is too large for one screen.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Page } from "playwright-core";
import type { Frame } from "../src/api/live";
import { eventually } from "./array";
import { cell } from "./browser";
import { loggedInPage, statusOf, useLiveArray } from "./fixture";

/** The page's frames get copies of turbine 0 up to number 3999, and 2917 is in a safe stop. */
const inflateFrames = (page: Page) =>
  page.addInitScript(() => {
    const parse = JSON.parse;
    JSON.parse = (text: string): unknown => {
      const frame = parse(text) as Partial<Frame> | null;
      if (!frame?.turbines?.condition) return frame;
      for (const column of Object.values(frame.turbines) as unknown[][]) {
        while (column.length < 4000) column.push(column[0]);
      }
      frame.turbines.state[2917] = "safe_stop";
      return frame;
    };
  });

describe("a farm of 4,000", () => {
  useLiveArray();

  it("marks the sheet of a stopped turbine, and stops the one that is chosen on another", async () => {
    const page = await loggedInPage("olga", "", inflateFrames);
    assert.equal(await page.getByRole("gridcell").count(), 200);

    await page.getByRole("button", { name: '2800 to 2999: 1 marked, first "Safe stop"' }).click();
    await cell(page, 2917, "Safe stop").click();
    await page.getByRole("link", { name: "Turbine 2917" }).waitFor();

    for (const key of ["PageDown", "Home", "ArrowRight"]) {
      const before = await page.getByRole("grid").getAttribute("aria-activedescendant");
      await page.keyboard.press(key);
      await page.locator(`[role=grid]:not([aria-activedescendant="${before}"])`).waitFor();
    }
    await cell(page, 1).and(page.locator("[aria-selected=true]")).waitFor();
    await page.keyboard.press("Shift+S");
    await eventually("its stop", async () => (await statusOf(1)).run === false);
    assert.equal((await statusOf(0)).run, true);
  });
});
