// The console as a site serves it: over TLS, to a browser that trusts the site's own authority.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { it } from "node:test";
import { startArray } from "./array";
import { launch, liveFrom, logIn, open, setPowerLimit } from "./browser";

async function freePorts(count: number) {
  const servers = Array.from({ length: count }, () => createServer().listen());
  await Promise.all(servers.map((server) => once(server, "listening")));
  const ports = servers.map((server) => (server.address() as AddressInfo).port);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return ports;
}

/** A gateway that listens on every address speaks only TLS. */
function configFor(httpPorts: number[]) {
  const machine = (index: number) => `address = "127.2.${process.pid % 256}.${index}"`;
  const gateways = httpPorts.map(
    (port, index) =>
      `{${machine(5 + index)}, port = 19000, http_address = "0.0.0.0", http_port = ${port}}`,
  );
  return `turbines = 1
    host = [${[1, 2, 3].map((index) => `{${machine(index)}, first_port = 20000}`)}]
    plant = [{${machine(4)}, first_port = 20000}]
    gateway = [${gateways}]`;
}

/** Chromium keeps the authorities that its user trusts in a database under their home folder. */
function trust(authority: string, home: string) {
  const database = join(home, ".pki/nssdb");
  mkdirSync(database, { recursive: true });
  execFileSync("certutil", ["-d", database, "-A", "-n", "site", "-t", "C,,", "-i", authority]);
}

it("logs in over TLS, moves to the other gateway, and saves a change there", async (test) => {
  const home = mkdtempSync(join(tmpdir(), "tidal-browser-"));
  writeFileSync(join(home, "array.toml"), configFor(await freePorts(2)));
  const array = await startArray("--config", join(home, "array.toml"));
  test.after(array.stop);
  trust(array.authority!, home);
  const browser = await launch({ ...process.env, HOME: home });
  test.after(() => browser.close().then(() => rmSync(home, { recursive: true })));

  const page = await open(browser);
  const response = await page.goto(`${array.gateways[0]}/#/turbine/0`);
  assert.equal((await response!.securityDetails())?.protocol, "TLS 1.3");
  await logIn(page, array.login.name, array.login.password);
  await liveFrom(page, array.gateways[0]!);

  array.signal("KILL", "gateway 0");
  await liveFrom(page, array.gateways[1]!);
  await setPowerLimit(page, 120);
  await page.getByText(/^(Saved for|Applied from) cycle/).waitFor();
});
