// The gateways speak TLS, and their `http_name`s have a capital letter. The console's gateway hangs. The page must move to the other,
// and a stop must be saved there.     Control: `--control`, the same names in small letters.
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { button, run, sleep } from "./console_common.mjs";

const name = process.argv.includes("--control") ? "localhost" : "Localhost";
const machine = (index) => `address = "127.2.${process.pid % 256}.${index}"`;
const port = 20_000 + 2 * (process.pid % 5000);
// A gateway that listens on every address speaks only TLS.
const gateway = (n) => `{${machine(5 + n)}, port = 19000, http_address = "0.0.0.0", http_port = ${port + n}, http_name = "${name}"}`;
const home = mkdtempSync(join(tmpdir(), "tidal-repro-"));
process.on("exit", () => rmSync(home, { recursive: true }));
writeFileSync(join(home, "array.toml"), `turbines = 1
  host = [${[1, 2, 3].map((index) => `{${machine(index)}, first_port = 20000}`)}]
  plant = [{${machine(4)}, first_port = 20000}]
  gateway = [${[0, 1].map(gateway)}]`);
process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";

await run(["--config", join(home, "array.toml")], async (array) => {
  const page = await (await array.browser.newContext({ ignoreHTTPSErrors: true })).newPage();
  await page.goto(`${array.gateways[0]}/#/turbine/0`);
  await page.locator("[name=name]").fill(array.login.name);
  await page.locator("[name=password]").fill(array.login.password);
  await page.keyboard.press("Enter");
  await page.getByText("Live from").waitFor();
  array.signal("SIGSTOP", "gateway 0");
  await sleep(8000);
  const link = await page.getByTestId("link").innerText();
  await button(page, "Stop").click();
  await sleep(12_000);
  const said = (await page.locator("body").innerText()).split("\n").filter((line) => /refused|saved|applied|unknown:/i.test(line));
  const response = await fetch(`https://127.0.0.1:${port + 1}/api/v1/turbines/0`, { headers: { Authorization: `Bearer ${array.token}` } });
  const { run: runs } = await response.json();
  return [runs ? 1 : 0, `8 s after its gateway hung the page says "${link}". 12 s after Stop run is ${runs}, and it says ${JSON.stringify(said)}`];
});
