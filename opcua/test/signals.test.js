// Declared signals: through a real bridge from a real array, and with each quality from a script.
import assert from "node:assert/strict";
import { appendFileSync, existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, describe, it } from "node:test";
import * as ua from "node-opcua";
import { generateAddressSpace } from "node-opcua-address-space/nodeJS.js";
import { DeclaredSignals } from "../signals.js";
import * as rig from "./rig.js";

const { eventually } = rig;

describe("declared signals", () => {
  after(() => setTimeout(process.exit, 1000).unref()); // the stack may leave timers behind

  it("have the status of their quality, and never a value that is not current", async () => {
    const space = ua.AddressSpace.create();
    await generateAddressSpace(space, [ua.nodesets.standard]);
    const namespace = space.registerNamespace("urn:test");
    namespace.addObject({ nodeId: "s=Turbine/7", browseName: "7" });
    const signals = new DeclaredSignals(namespace);
    const types = [[{ name: "oil", unit: "degC", min: -5, max: 120 }], []];
    async function shown(turbine) {
      const answer = { utc_ms: 1, types, turbines: [{ turbine: 7, type: 0, ...turbine }] };
      await signals.learn(answer);
      signals.update(answer);
      const { value, statusCode } = namespace.findNode("s=Turbine/7/Signals/oil").readValue();
      return `${value.value} ${statusCode.name}`;
    }
    const of = (value, quality) => ({ values: [value], not_good: quality ? { 0: quality } : {} });
    assert.equal(await shown(of(41.5)), "41.5 Good");
    assert.equal(await shown(of(41.5, "stuck")), "41.5 UncertainSensorNotAccurate");
    assert.equal(await shown(of(41.5, "stale")), "41.5 UncertainNoCommunicationLastUsableValue");
    assert.equal(await shown(of(null, "invalid")), "null BadSensorFailure");
    assert.equal(await shown(of(null, "out_of_range")), "null BadOutOfRange");
    assert.equal(await shown({}), "null BadNoCommunication");
    assert.equal(await shown({ type: 1 }), "null BadOutOfService");
    space.dispose();
  });

  it("appear while the bridge runs, and turn Bad when the array is gone", async (test) => {
    const folder = mkdtempSync(join(tmpdir(), "tidal-opcua-"));
    const array = rig.start("up", "--dir", folder, "--turbines", "2", "--hosts", "3");
    await eventually("the array to come up", () => existsSync(join(folder, "access.json")));
    const bridge = await rig.startBridge(folder, "--period", "200ms");
    const client = await rig.clientIn(join(folder, "scada"));
    test.after(async () => {
      await client.disconnect();
      await Promise.all([bridge.stop(), array.stop()]);
      rmSync(folder, { recursive: true });
    });
    await rig.tidal("opcua", "trust", client.certificateFile, "--dir", folder);
    const account = { name: "vic", role: "viewer", password: "slack water at noon" };
    await eventually("an account", () =>
      rig.http(folder, "POST", "/accounts", account).catch(() => false),
    );
    await client.connect(bridge.url);
    const session = await rig.logIn(client, account.name, account.password);

    const input = '\n[[input]]\nname = "oil"\nunit = "degC"\nmin = -5\nmax = 120\n';
    appendFileSync(join(folder, "up.toml"), input);
    const untilOil = (status) =>
      eventually(`the oil to be ${status}`, async () => {
        const read = await session.read({ nodeId: session.id("Turbine/1/Signals/oil") });
        return read.statusCode.name === status && read;
      });
    const { value } = (await untilOil("Good")).value;
    assert.ok(-5 <= value && value <= 120, `${value}`);
    await array.stop();
    await untilOil("BadNoCommunication");
  });
});
