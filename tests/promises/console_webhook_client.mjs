// An engineer on the console's Alarms page. Each line of input is a verb, and gets one line.
import { execSync } from "node:child_process";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const { chromium } = createRequire(`${process.cwd()}/console/`)("playwright-core");
const [url, name, password] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: `${execSync("command -v chromium")}`.trim(), args: ["--disable-gpu"] });
const page = await browser.newPage();
await page.goto(url);
await page.locator("[name=name]").fill(name);
await page.locator("[type=password]").fill(password);
await page.keyboard.press("Enter");
await page.getByText("Live from").waitFor();
const button = (name) => page.getByRole("button", { name, exact: true });

async function notice(text) {
  await page.locator(".notices").getByText(text).waitFor({ timeout: 10_000 }).catch(() => {});
  return (await page.locator(".notices").innerText()).split("\n")[0];
}

const verbs = {
  ask_to_turn_off: () => button("Turn off").click().then(() => true),
  confirm: () => button("Confirm").dispatchEvent("click").then(() => notice(/is off|unknown/)),
};
for await (const verb of createInterface(process.stdin)) console.log(JSON.stringify(await verbs[verb]()));
