import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "../array";
import { button, panel } from "../browser";
import { array, loggedInPage } from "../fixture";
import { demand, latch, openBug } from "./case";

openBug(
  "raises a turbine's new stop, though a group that it once belonged to is shelved",
  async () => {
    const page = await loggedInPage("olga", "alarms");
    await latch(0, 1, 2, 3, 4, 5);
    await page.getByText(/turbines: safe stop/).waitFor();
    await array.call("/restart", { turbines: [0, 1, 2, 3, 4] });
    await eventually("the restart", async () => (await array.call("/summary")).stopped === 1);
    await sleep(6000);
    const stops = panel(page, "Alarms")
      .getByRole("row")
      .filter({ hasText: ": safe stop" })
      .filter({ hasText: "Active" });
    await button(stops, "Shelve").click();
    await page.getByLabel("Reason").fill("A06 awaits its divers");
    await page.keyboard.press("Enter");
    await stops.waitFor({ state: "detached" });

    await latch(0);
    await sleep(5000);
    demand(await stops.count(), "A01 has latched a new stop, and no current alarm says so");
  },
);
