import { setTimeout as sleep } from "node:timers/promises";
import { button, liveFrom } from "../browser";
import { array, loggedInPage, statusOf } from "../fixture";
import { demand, openBug } from "./case";

openBug("sends a lock to the other gateway if its own hangs", async () => {
  const page = await loggedInPage("olga", "turbine/0");
  await liveFrom(page, array.gateways[0]!);
  await button(page, "Lock").click();
  await page.getByLabel("Reason").fill("divers");
  await sleep(1000);
  array.signal("STOP", "gateway 0");
  await button(page.getByRole("dialog"), "Lock").click();
  await sleep(8000);
  demand((await statusOf(0, 1)).locks?.length, "8 s after Lock, the turbine has no lock");
});
