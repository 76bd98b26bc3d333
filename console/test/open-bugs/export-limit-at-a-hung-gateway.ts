import { setTimeout as sleep } from "node:timers/promises";
import { button, liveFrom } from "../browser";
import { array, loggedInPage } from "../fixture";
import { demand, openBug } from "./case";

openBug("sends an export limit to the other gateway if its own hangs", async () => {
  const page = await loggedInPage("olga", "array");
  await liveFrom(page, array.gateways[0]!);
  await button(page, "Change").click();
  await page.getByLabel("Limit, in MW", { exact: true }).fill("1.2");
  await button(page, "Next").click();
  await sleep(1000);
  array.signal("STOP", "gateway 0");
  await button(page, "Confirm").click();
  await sleep(8000);
  const { limit_w } = await array.call("/export-limit", undefined, 1);
  demand(limit_w === 1_200_000, `8 s after Confirm, the export limit is ${limit_w}`);
});
