// The bridge's own token, which "serves only to read the stream", has ended. The farm then grows. An operator's Stop of the farm must
// not be Good while a turbine runs. With --control the token has not ended.
import { writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { callOf, main, password, rig } from "./opcua_rig.mjs";

await main(2, async ({ http, folder, newClient }) => {
  const { gateways } = JSON.parse(await readFile(join(folder, "access.json")));
  const { id, token } = await http("POST", "/tokens", { name: "opcua", role: "viewer" });
  await http("POST", "/accounts", { name: "olga", role: "operator", password });
  writeFileSync(join(folder, "token"), token);
  const access = [...gateways.flatMap((url) => ["--gateway", url]), "--token-file", join(folder, "token")];
  const port = 20_000 + (process.pid % 10_000);
  const bridge = rig.start("opcua", ...access, "--state", join(folder, "opcua"), "--port", `${port}`);
  try {
    const url = await rig.eventually("the bridge", () => bridge.lines.join("\n").match(/opc\.tcp:\S+/)?.[0]);
    const client = await newClient();
    await client.connect(url);
    const olga = await rig.logIn(client, "olga", password);

    if (!process.argv.includes("--control")) await http("DELETE", `/tokens/${id}`);
    await rig.tidal("grow", "--dir", folder, "--turbines", "4");
    const running = async () =>
      (await http("GET", "/status")).turbines.filter((one) => one.run && !one.awaits_locks).map((one) => one.turbine);
    await rig.eventually("the new turbines", async () => (await running()).length === 4);
    await sleep(2000);

    const { name } = (await olga.call(callOf(olga, "Farm", "Stop"))).statusCode;
    await sleep(1000);
    const left = await running();
    await client.disconnect();
    return [name === "Good" && left.length > 0, `Farm.Stop is ${name}, and turbines [${left}] run`];
  } finally {
    await bridge.stop();
  }
});
