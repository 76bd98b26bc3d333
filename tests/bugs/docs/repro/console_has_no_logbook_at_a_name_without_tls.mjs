// The gateways are on loopback, so without TLS, and have an `http_name`. An operator opens the Logbook page, which must show its entry, and
// then goes to a turbine and stops it.     Control: `--control`, the name is localhost.
// It lays a file over /etc/hosts, in a mount namespace of its own.
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { button, run, sleep } from "./console_common.mjs";

if (!process.env.IN_OWN_NAMESPACE) {
  const env = { ...process.env, IN_OWN_NAMESPACE: "1" };
  process.exit(spawnSync("unshare", ["--mount", "--propagation", "private", ...process.argv], { env, stdio: "inherit" }).status ?? 2);
}
const name = process.argv.includes("--control") ? "localhost" : "tidal.test";
const machine = (index) => `address = "127.2.${process.pid % 256}.${index}"`;
const gateway = (n) => `{${machine(5 + n)}, port = 19000, http_port = ${20_000 + 2 * (process.pid % 5000) + n}, http_name = "${name}"}`;
const home = mkdtempSync(join(tmpdir(), "tidal-repro-"));
process.on("exit", () => rmSync(home, { recursive: true }));
writeFileSync(join(home, "hosts"), "127.0.0.1 localhost tidal.test\n");
execFileSync("mount", ["--bind", join(home, "hosts"), "/etc/hosts"]);
writeFileSync(join(home, "array.toml"), `turbines = 1
  host = [${[1, 2, 3].map((index) => `{${machine(index)}, first_port = 20000}`)}]
  plant = [{${machine(4)}, first_port = 20000}]
  gateway = [${[0, 1].map(gateway)}]`);

await run(["--config", join(home, "array.toml")], async (array) => {
  await array.call("/logbook", { text: "Divers due at slack water" });
  const page = await array.open("array");
  const errors = new Set();
  page.on("pageerror", (error) => errors.add(error.message));
  await page.getByRole("link", { name: "Logbook", exact: true }).click();
  await sleep(4000);
  const isShown = await page.getByText("Divers due").isVisible();
  const canWrite = await button(page, "Write").isVisible();
  await page.getByRole("link", { name: "Turbine", exact: true }).click();
  await button(page, "Stop").click({ timeout: 4000 }).catch(() => {});
  await sleep(1500);
  const { run: runs } = await array.call("/turbines/0");
  const saw = `the entry is ${isShown ? "" : "not "}shown, and ${canWrite ? "another" : "none"} can be written; after a Stop run is ${runs}`;
  return [isShown && canWrite && !runs ? 0 : 1, `${saw}; the page's errors are ${JSON.stringify([...errors])}`];
});
