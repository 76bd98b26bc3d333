import { array, loggedInPage } from "../fixture";
import { demand, openBug } from "./case";

openBug("says that a turbine is stopped, though it has lost a replica", async () => {
  await array.call("/setpoints", { turbines: [5], run: false });
  const page = await loggedInPage("olga", "turbine/5");
  const stopped = /Stopping|Switched off/i;
  await page.getByTestId("state").getByText(stopped).waitFor();
  array.signal("STOP", "turbine 5 seat 0");
  await page.getByText("2 of 3 replicas").first().waitFor();
  const shown = await page.getByTestId("state").innerText();
  demand(stopped.test(shown), `the stopped turbine's state is "${shown}"`);
});
