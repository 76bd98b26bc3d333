import { panel } from "../browser";
import { loggedInPage } from "../fixture";
import { demand, goTo, openBug } from "./case";

openBug("keeps a logbook's draft during a look at the alarms", async () => {
  const page = await loggedInPage("olga", "logbook");
  await page.getByLabel("Text").fill("Divers at 14:00");
  await goTo(page, "Alarms");
  await panel(page, "Alarms").waitFor();
  await goTo(page, "Logbook");
  const draft = await page.getByLabel("Text").inputValue();
  demand(draft === "Divers at 14:00", `the draft has become "${draft}"`);
});
