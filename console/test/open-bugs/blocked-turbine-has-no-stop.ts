import { setTimeout as sleep } from "node:timers/promises";
import { button } from "../browser";
import { array, loggedInPage } from "../fixture";
import { demand, openBug } from "./case";

openBug("offers a stop for a turbine whose cold start is blocked", async () => {
  const page = await loggedInPage("olga", "turbine/4");
  await button(page, "Stop").waitFor();
  array.signal("STOP", "turbine 4 seat 2");
  array.signal("KILL", "turbine 4 seat [01]");
  await page.getByTestId("state").getByText("Cold start blocked").waitFor();
  await sleep(2000);
  demand(await button(page, "Stop").count(), "the blocked turbine's page has no Stop");
});
