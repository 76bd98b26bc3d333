import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "../array";
import { button, cell } from "../browser";
import { array, loggedInPage } from "../fixture";
import { demand, goTo, latch, openBug } from "./case";

openBug("lists one restart once in the trail, though a turbine refused it", async () => {
  await latch(0, 1, 2);
  await array.call("/lock", { turbines: [2], reason: "divers" });
  const page = await loggedInPage("olga", "array");
  await cell(page, "A01", "Safe stop").click();
  await cell(page, "A03", "Safe stop").click({ modifiers: ["Shift"] });
  await button(page, "Restart").click();
  await button(page, "Confirm").click();
  await eventually("the restart", async () => (await array.call("/summary")).stopped === 1);
  await sleep(3000);
  await goTo(page, "Audit");
  const rows = page
    .getByRole("row")
    .filter({ has: page.getByRole("cell", { name: "Restart", exact: true }) });
  await rows.first().waitFor();
  const shown = await rows.allInnerTexts();
  demand(shown.length === 1, `one restart has ${shown.length} rows, the newest "${shown[0]}"`);
});
