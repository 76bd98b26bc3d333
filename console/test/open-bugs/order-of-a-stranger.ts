import { setTimeout as sleep } from "node:timers/promises";
import { button, liveFrom } from "../browser";
import { array, loggedInPage } from "../fixture";
import { demand, goTo, openBug } from "./case";

openBug("puts no order of an operator under a stranger", async () => {
  const page = await loggedInPage("olga", "turbine/0");
  await liveFrom(page, array.gateways[0]!);
  await sleep(1000);
  array.signal("STOP", "gateway 0");
  await button(page, "Stop").click();
  await sleep(8000);
  array.signal("CONT", "gateway 0");
  await sleep(4000);
  await goTo(page, "Audit");
  const orders = page.getByRole("row").filter({ hasText: "Setpoints" });
  await orders.filter({ hasText: "olga" }).first().waitFor();
  const shown = await orders.filter({ hasText: "a stranger" }).allInnerTexts();
  demand(shown.length === 0, `the trail has "${shown[0]}"`);
});
