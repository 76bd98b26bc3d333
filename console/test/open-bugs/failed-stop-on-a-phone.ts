import { setTimeout as sleep } from "node:timers/promises";
import { button, logIn, phone } from "../browser";
import { visit } from "../fixture";
import { demand, openBug } from "./case";

openBug("shows on a phone's screen that a stop has failed", async () => {
  const page = await visit("turbine/0", undefined, phone);
  await logIn(page, "olga");
  await page
    .getByTestId("state")
    .getByText(/Starting|Generating/)
    .waitFor();
  await page.route("**/setpoints?*", (route) => route.abort());
  await sleep(1000);
  await button(page, "Stop").evaluate((stop) => stop.scrollIntoView({ block: "center" }));
  await button(page, "Stop").tap();
  const warnings = page.getByText(/unknown/i);
  await warnings.first().waitFor();
  const tops = await warnings.evaluateAll((all) =>
    all.map((one) => one.getBoundingClientRect().top),
  );
  const { height } = phone.viewport;
  demand(
    tops.some((top) => top > 0 && top < height),
    `the outcome is at ${tops} px of a screen of ${height}`,
  );
});
