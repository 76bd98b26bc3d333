import { setTimeout as sleep } from "node:timers/promises";
import { array, loggedInPage } from "../fixture";
import { demand, openBug } from "./case";

openBug("finds a logbook's entry by the turbine that it shows", async () => {
  await array.call("/logbook", { text: "Gearbox is noisy", turbine: 3 });
  const page = await loggedInPage("olga", "logbook");
  const row = page.getByRole("row", { name: "A04 Gearbox is noisy" });
  await row.waitFor();
  await page.getByLabel("Search the logbook").fill("A04");
  await sleep(2000);
  await row.or(page.getByText("No entries")).waitFor();
  demand(await row.count(), "a search for A04 misses the entry that shows A04");
});
