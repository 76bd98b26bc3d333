// The bridge is paused for 5 s, and early in that time a turbine is stopped. A Read that is sent more than 4 s after the stop was
// saved must get the stop or Bad, and not `Run` as true and Good. With --control the bridge is not paused.
import { setTimeout as sleep } from "node:timers/promises";
import { main, ua } from "./opcua_rig.mjs";

const isControl = process.argv.includes("--control");

await main(30, async ({ user, bridge, http }) => {
  const vera = await user("vera", "viewer");
  const signal = (name) => isControl || process.kill(bridge.child.pid, name);
  const read = (path) => vera.read({ nodeId: vera.id(path), attributeId: ua.AttributeIds.Value });
  const seen = [];
  for (const turbine of [0, 1, 2]) {
    await sleep(2000);
    signal("SIGSTOP");
    let answer;
    try {
      await sleep(100);
      await http("POST", "/setpoints", { turbines: [turbine], run: false });
      await sleep(4800);
      answer = read(`Turbine/${turbine}/Run`);
      await sleep(100);
    } finally {
      signal("SIGCONT");
    }
    const { statusCode, value } = await answer;
    seen.push(`${value.value} (${statusCode.name})`);
  }
  return [seen.includes("true (Good)"), `4.8 s after a saved stop, Run was read as ${seen.join(", ")}`];
});
