// What the cases of the console's open bugs share. They are skipped unless tests/open_bugs/run
// starts them.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { eventually } from "../array";
import { array, statusOf, useNamedArray } from "../fixture";

export function openBug(behaviour: string, test: () => Promise<void>) {
  describe("an open bug", { skip: !process.env.TIDAL_OPEN_BUGS }, () => {
    useNamedArray();
    it(behaviour, test);
  });
}

/** Only this shows a bug. Any other failure means that the case could not be set up. */
export function demand(holds: unknown, symptom: string) {
  if (!holds) console.log(`BUG: ${symptom.replace(/\s+/g, " ")}`);
  assert.ok(holds, symptom);
}

export const goTo = (page: Page, name: string) =>
  page.getByRole("navigation").getByText(name).click();

/** Pauses two replicas of each of these turbines until it has latched a stop. */
export async function latch(...turbines: number[]) {
  const replicas = `turbine (${turbines.join("|")}) seat [01]`;
  array.signal("STOP", replicas);
  await sleep(1200);
  array.signal("CONT", replicas);
  for (const turbine of turbines) {
    await eventually("a latched stop", async () => {
      const { stop, whole_replicas } = await statusOf(turbine);
      return stop && whole_replicas === 3;
    });
  }
}
