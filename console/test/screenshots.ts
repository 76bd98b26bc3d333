// Takes the pictures in docs/images, from a real array of 60 with real faults. Needs 4 cores.
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, password, startArray } from "./array";
import { button, cell, launch, logIn, open, panel, setPowerLimit } from "./browser";

const folder = "../docs/images";

const [array, browser] = await Promise.all([
  startArray("--turbines", "60", "--hosts", "10"),
  launch(),
]);
await eventually(
  "an account",
  async () => (await array.call("/accounts", { name: "ada", role: "engineer", password })).outcome,
);
const page = await open(browser);
await page.goto(array.gateways[0]!);
await logIn(page, "ada");

async function take(name: string) {
  await page.mouse.move(0, 0);
  await sleep(1200);
  await page.screenshot({ path: join(folder, `console-${name}.png`) });
}

async function play(fault: object) {
  await eventually("a fault to begin", async () => (await array.call("/demo/faults", fault)).fault);
}

await sleep(16_000); // for the rotors to reach their speed
await play({ fault: "kill_leader", turbine: 26, for_ms: 2000 });
await cell(page, "B01").click();
await cell(page, "B20").click({ modifiers: ["Shift"] });
await setPowerLimit(page, 250);
await sleep(12_000);
await play({ fault: "lose_two_replicas", turbine: 47, for_ms: 2000 });
await sleep(8000);
await play({ fault: "stall_host", host: 7, for_ms: 20_000 });
await cell(page, "B07").click();
await sleep(3000);
await take("array");

await page.keyboard.press("Enter");
await take("turbine");
await page.goto(`${array.gateways[0]}/#/cluster/7`);
await take("cluster");
await page.getByRole("link", { name: "Alarms", exact: true }).click();
await button(page, "Shelve").first().waitFor();
await take("alarms");
await panel(page, "Recordings of safe stops").getByText("Turbine C08").first().click();
await take("stop");
await page.getByRole("link", { name: "Every cycle of 90 s" }).click();
await page.getByRole("img", { name: "power in W" }).waitFor({ timeout: 60_000 });
await take("recording");

await Promise.all([browser.close(), array.stop()]);
