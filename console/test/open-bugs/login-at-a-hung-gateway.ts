import { setTimeout as sleep } from "node:timers/promises";
import { logIn } from "../browser";
import { array, visit } from "../fixture";
import { demand, openBug } from "./case";

openBug("logs in at the other gateway if its own hangs", async () => {
  const page = await visit("array");
  await page.locator("[name=name]:focus").waitFor();
  await sleep(1000);
  let isOtherAsked = false;
  page.on("request", (request) => {
    isOtherAsked ||= request.url().startsWith(`${array.gateways[1]}/api/v1/session`);
  });
  array.signal("STOP", "gateway 0");
  await logIn(page, "olga");
  await sleep(8000);
  demand(isOtherAsked, "8 s after the login began, the other gateway has not been asked");
});
