// The bridge's own token, which "serves only to read the stream", has ended. An operator's Run must still lift that operator's own stop,
// and another's of a second ago, and one export limit must replace another. With --control the token has not ended.
import { writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { callOf, main, password, rig, ua } from "./opcua_rig.mjs";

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
    const write = async (path, dataType, value) =>
      (await olga.write({ nodeId: olga.id(path), attributeId: ua.AttributeIds.Value, value: { value: { dataType, value } } })).name;
    const run = (turbine, value) => write(`Turbine/${turbine}/Run`, ua.DataType.Boolean, value);

    if (!process.argv.includes("--control")) await http("DELETE", `/tokens/${id}`);
    await sleep(2000);
    const seen = { stop: await run(0, false), run: await run(0, true) };
    await http("POST", "/setpoints", { turbines: [1], run: false });
    await sleep(1000);
    seen.runAfterAnothersStop = await run(1, true);
    seen.limit = await write("Farm/ExportLimit", ua.DataType.Double, 0.8);
    seen.tighterLimit = await write("Farm/ExportLimit", ua.DataType.Double, 0.4);
    seen.lift = (await olga.call(callOf(olga, "Farm", "LiftExportLimit"))).statusCode.name;
    await client.disconnect();
    return [Object.values(seen).some((name) => name !== "Good"), JSON.stringify(seen)];
  } finally {
    await bridge.stop();
  }
});
