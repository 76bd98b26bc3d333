// An engineer on a turbine's page of the console. Each line of input is a verb, and gets one line.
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
const dialog = page.locator("dialog");
const verbs = {
  async ask_to_unlock() {
    await page.getByRole("button", { name: /Remove the lock of/ }).click({ timeout: 60_000 });
    await dialog.locator("[name=reason]").fill("the oil change is done");
    return true;
  },
  read: () => dialog.locator("dl").innerText(),
  async confirm() {
    await dialog.getByRole("button", { name: "Unlock", exact: true }).click();
    await page.locator(".notices p").waitFor();
    return (await page.locator(".notices").innerText()).split("\n")[0];
  },
};
for await (const verb of createInterface(process.stdin)) console.log(JSON.stringify(await verbs[verb]()));
