// A browser, and the steps that tests take in it. It is the Chromium on PATH, or the one that the
// variable CHROMIUM names.
import { execSync } from "node:child_process";
import { chromium, type Browser, type BrowserContextOptions, type Page } from "playwright-core";
import { password, timeout_ms } from "./array";

const laptop = { width: 1366, height: 768 };

export const launch = (env?: NodeJS.ProcessEnv) =>
  chromium.launch({
    env,
    executablePath: process.env.CHROMIUM ?? `${execSync("command -v chromium")}`.trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-sync", "--font-render-hinting=none"],
  });

export const phone = { viewport: { width: 390, height: 844 }, hasTouch: true, isMobile: true };

export async function open(browser: Browser, device: BrowserContextOptions = { viewport: laptop }) {
  const page = await browser.newPage(device);
  page.setDefaultTimeout(timeout_ms);
  return page;
}

/** By keyboard alone. */
export async function logIn(page: Page, name: string, secret = password) {
  await page.locator("[name=name]:focus").waitFor();
  await page.keyboard.type(name);
  await page.keyboard.press("Tab");
  await page.keyboard.type(secret);
  await page.keyboard.press("Enter");
}

export const panel = (page: Page, name: string) => page.getByRole("region", { name, exact: true });
export const button = (within: Pick<Page, "getByRole">, name: string) =>
  within.getByRole("button", { name, exact: true });
export const cell = (page: Page, turbine: number | string, state = "") =>
  page.getByRole("gridcell", { name: `Turbine ${turbine}: ${state}` });

export const liveFrom = (page: Page, gateway: string) =>
  page.getByText(`Live from ${new URL(gateway).host}`).waitFor();

export async function setPowerLimit(page: Page, kilowatts: number) {
  await page.getByLabel("New power limit").fill(`${kilowatts}`);
  await button(page, "Set power limit").click();
  await button(page, "Confirm").click();
}
