import { button, panel } from "../browser";
import { array, loggedInPage } from "../fixture";
import { demand, openBug } from "./case";

openBug("shows a lock's reason as it was typed", async () => {
  const reason = "Divers (team 2) at turbine 4";
  await array.call("/lock", { turbines: [3], reason });
  const page = await loggedInPage("olga", "turbine/3");
  await button(page, "Run").click();
  await button(page, "Confirm").click();
  const shown = await panel(page, "Your changes").getByText("Refused: locked by").innerText();
  demand(shown.includes(reason), `"${reason}" is shown as "${shown}"`);
});
