// load.js DIR [PERIOD_S [SAMPLING_MS]]: starts a bridge for the array whose access.json is in DIR,
// and a client that subscribes to every value. It prints a line of JSON once it has them all, and
// its figures when it is interrupted. `tidal-watchers --opcua` runs it beside a drill.
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createHistogram } from "node:perf_hooks";
import { clientIn, eventually, http, logIn, startBridge, subscribeToAll, tidal } from "./rig.js";

const [folder, period_s = "1", sampling_ms = "0"] = process.argv.slice(2);
const print = (figures) => process.stdout.write(`${JSON.stringify(figures)}\n`);
console.log = console.error; // the stack's remarks are no figures

function cpuSecondsOf(pid) {
  const ticks_per_s = 100;
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return (Number(fields[11]) + Number(fields[12])) / ticks_per_s;
}

const rssKibOf = (pid) =>
  Number(readFileSync(`/proc/${pid}/status`, "utf8").match(/VmRSS:\s*(\d+)/)[1]);

const account = {
  name: `load-${randomBytes(3).toString("hex")}`,
  role: "viewer",
  password: randomBytes(16).toString("hex"),
};
const [bridge, client] = await Promise.all([
  startBridge(folder, "--period", `${period_s}s`),
  clientIn(join(folder, "opcua-load")),
]);
await http(folder, "POST", "/accounts", account);
await tidal("opcua", "trust", client.certificateFile, "--dir", folder);
await client.connect(bridge.url);
const session = await logIn(client, account.name, account.password);

const seen = new Set();
const ages_ms = createHistogram();
let changes = 0;
let bad = 0;
const variables = await subscribeToAll(session, Number(sampling_ms), (path, value) => {
  seen.add(path);
  ++changes;
  if (value.statusCode.isBad()) ++bad;
  else ages_ms.record(Math.max(Date.now() - value.sourceTimestamp, 1));
});
await eventually("every value", () => seen.size === variables);

changes = bad = 0;
ages_ms.reset();
const { pid } = bridge.child;
const began = { at_ms: performance.now(), cpu_s: cpuSecondsOf(pid) };
const interrupted = new Promise((resolve) => process.on("SIGINT", resolve).on("SIGTERM", resolve));
print({ pid: process.pid });
await interrupted;

const took_s = (performance.now() - began.at_ms) / 1000;
const figures = {
  opcua_variables: variables,
  opcua_changes_per_s: Math.round(changes / took_s),
  opcua_bad_values: bad,
  opcua_arrival_age_ms_p99: ages_ms.percentile(99),
  opcua_bridge_cores: Number(((cpuSecondsOf(pid) - began.cpu_s) / took_s).toFixed(3)),
  opcua_bridge_rss_kib: rssKibOf(pid),
};
await client.disconnect();
await bridge.stop();
await tidal("opcua", "distrust", client.certificateFile, "--dir", folder);
await http(folder, "DELETE", `/accounts/${account.name}`);
print(figures);
process.exit(0);
