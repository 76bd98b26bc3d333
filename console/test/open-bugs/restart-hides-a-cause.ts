import { cpSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, startArrayIn } from "../array";
import { button, cell, launch, logIn, open } from "../browser";
import { array } from "../fixture";
import { demand, latch, openBug } from "./case";

/** The array as it comes back from a power cut in which the plant has lost its disk. */
function afterPowerCut() {
  const folder = `${array.folder}-again`;
  array.signal("STOP", "tidal-");
  const filter = (path: string) => !/plant-0|access.json|records/.test(path);
  cpSync(array.folder, folder, { recursive: true, filter });
  return startArrayIn(folder, "--turbines", "6", "--hosts", "6");
}

openBug("names a turbine's earlier stop before Restart releases it", async () => {
  await latch(2);
  await sleep(1000);
  const [again, browser] = [await afterPowerCut(), await launch()];
  try {
    await eventually("an unproven stop with an earlier cause", async () => {
      const status = await again.call("/turbines/2");
      return status.earlier_cause && status.whole_replicas === 3 && !status.awaits_locks;
    });
    const page = await open(browser);
    await page.goto(again.gateways[0]!);
    await logIn(page, "olga");
    await cell(page, "A03", "Safe stop").click();
    await button(page, "Restart").click();
    const shown = await page.getByRole("dialog").innerText();
    await button(page, "Confirm").click();
    await sleep(3000);
    const isNamed = /two replicas were lost|no command reached/.test(shown);
    const { stop } = await again.call("/turbines/2");
    demand(isNamed || stop, `a trip was released after the dialog "${shown}"`);
  } finally {
    await Promise.all([browser.close(), again.stop()]);
  }
});
