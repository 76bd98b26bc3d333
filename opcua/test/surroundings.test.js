// The bridge among ordinary things: proxies, name servers, a stepped clock, a new name for its
// machine and an address that comes late. It needs a network and a host name of its own.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import dns from "node:dns";
import { once } from "node:events";
import {
  existsSync,
  mkdirSync,
  mkdtempSync,
  readdirSync,
  readFileSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { createServer, request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, describe, it } from "node:test";
import { Gateways } from "../gateways.js";
import { LiveStream } from "../stream.js";

if (!process.env.TIDAL_HAS_OWN_NAME) {
  const asRoot = process.getuid() === 0 ? [] : ["--map-root-user"];
  const env = { ...process.env, TIDAL_HAS_OWN_NAME: "1" };
  const words = [...asRoot, "--net", "--uts", ...process.argv];
  process.exit(spawnSync("unshare", words, { env, stdio: "inherit" }).status ?? 1);
}
const rig = await import("./rig.js");
const ua = await import("node-opcua");
const { Farm } = await import("../address-space.js");
const { eventually } = rig;

const run = (line) => execFileSync("sh", ["-c", line]);
run("ip link set lo up && hostname first-name");

async function serve(test, status, body, address = "127.0.0.1", port = 0) {
  const server = createServer((_, response) =>
    response.writeHead(status, { Vary: "Origin" }).end(body),
  );
  await once(server.listen(port, address), "listening");
  test.after(() => server.close().closeAllConnections());
  return server.address().port;
}

/** A name server that never answers for a name that it lacks. */
function knowNames(test, names) {
  const find = (name) =>
    new Promise((found) => name in names && found(names[name].map((address) => ({ address }))));
  test.mock.method(dns.promises, "lookup", find);
}

describe("the bridge's calls", () => {
  it("pass over a proxy whose gateway is dead, even if it speaks JSON", async (test) => {
    const ports = [
      await serve(test, 502, '{"message": "no upstream"}'),
      await serve(test, 403, '{"message": "forbidden"}'),
      await serve(test, 500, '{"detail": "no upstream"}'),
      await serve(test, 504, '{"detail": "no upstream"}'),
      await serve(test, 200, '{"name": "ada"}'),
    ];
    const gateways = new Gateways({ gateways: ports.map((port) => `http://127.0.0.1:${port}`) });
    assert.equal((await gateways.call("/session", {})).body.name, "ada");
  });

  it("do not take a proxy's 503 as proof that nothing was done", async (test) => {
    const port = await serve(test, 503, '{"detail": "upstream reset"}');
    const gateways = new Gateways({ gateways: [`http://127.0.0.1:${port}`] });
    assert.equal((await gateways.call("/setpoints", { method: "POST", body: {} })).status, 0);
  });

  it("try a name's other addresses, and wait for no name server", async (test) => {
    knowNames(test, { "several.test": ["127.0.0.2", "127.0.0.3"] });
    const port = await serve(test, 502, "", "127.0.0.2");
    await serve(test, 200, '{"name": "ada"}', "127.0.0.3", port);
    const urls = ["unanswered", "several"].map((name) => `http://${name}.test:${port}`);
    const gateways = new Gateways({ gateways: urls });
    await gateways.ready;
    assert.equal((await gateways.call("/session", { timeout_ms: 3_600_000 })).body.name, "ada");
  });
});

const folder = mkdtempSync(join(tmpdir(), "tidal-opcua-"));
const password = "slack water at noon";
const [late_address, url] = ["10.9.1.1", "opc.tcp://10.9.1.1:4840"];
const stepClock = (seconds) => writeFileSync(join(folder, "clock"), `+${seconds}`);
const faketime = readdirSync("/usr/lib")
  .map((name) => `/usr/lib/${name}/faketime/libfaketimeMT.so.1`)
  .find(existsSync);

/** With a wall clock of its own. */
function startBridge(listen) {
  const usual = process.env;
  process.env = {
    ...usual,
    LD_PRELOAD: faketime,
    FAKETIME_TIMESTAMP_FILE: join(folder, "clock"),
    FAKETIME_CACHE_DURATION: "1",
    FAKETIME_DONT_FAKE_MONOTONIC: "1",
    ASAN_OPTIONS: "verify_asan_link_order=0",
  };
  const started = rig.start("opcua", "--dir", folder, "--listen", listen);
  process.env = usual;
  return started;
}

const untilServing = () =>
  eventually("the bridge to serve", () => {
    assert.equal(bridge.child.exitCode, null);
    return bridge.lines.some((line) => line.includes("must trust"));
  });

async function logIn() {
  await client.connect(url);
  return rig.logIn(client, "olga", password);
}

stepClock(0);
const array = rig.start("up", "--dir", folder, "--turbines", "2", "--hosts", "3");
await eventually("the array to come up", () => existsSync(join(folder, "access.json")));
await rig.http(folder, "POST", "/accounts", { name: "olga", role: "operator", password });
const client = await rig.clientIn(join(folder, "scada"));
await rig.tidal("opcua", "trust", client.certificateFile, "--dir", folder);
let bridge;

describe("the bridge", () => {
  let session;
  const read = (nodeId) => session.read({ nodeId });
  const ownUri = async () => (await read("i=2254")).value.value[0];
  const untilLevel = (level) =>
    eventually(`ServiceLevel ${level}`, async () => (await read("i=2267")).value.value === level);

  async function whilePaused(words, meanwhile) {
    const pids = rig.childProcesses(array.child.pid, words);
    for (const pid of pids) process.kill(pid, "SIGSTOP");
    await meanwhile().finally(() => pids.forEach((pid) => process.kill(pid, "SIGCONT")));
  }

  after(async () => {
    await Promise.allSettled([client.disconnect(), bridge.stop(), array.stop()]);
    rmSync(folder, { recursive: true });
    setTimeout(process.exit, 1000).unref(); // the stack may leave timers behind
  });

  it("waits for an address that comes late", async () => {
    bridge = startBridge(late_address);
    await eventually("the bridge to wait", () => {
      assert.equal(bridge.child.exitCode, null);
      return bridge.complaints.some((line) => line.includes(`has the address ${late_address}`));
    });
    run(`ip address add ${late_address}/32 dev lo`);
    await untilServing();
    session = await logIn();
  });

  it("is the same on a renamed machine, and is found by its address", async () => {
    const uri = await ownUri();
    await client.disconnect();
    await bridge.stop();
    run("hostname second-name");
    bridge = startBridge("0.0.0.0");
    await untilServing();
    session = await logIn();
    assert.equal(await ownUri(), uri);
    for (const { endpointUrl } of await client.getEndpoints()) assert.equal(endpointUrl, url);
  });

  it("takes the ids of registered nodes in a Call and in a subscription", async () => {
    const paths = ["Turbine/0/Run", "Turbine/0", "Turbine/0/Restart"];
    const [nodeId, objectId, methodId] = await session.registerNodes(paths.map(session.id));
    const subscription = await session.createSubscription2({});
    const item = await subscription.monitor({ nodeId, attributeId: 13 }, { queueSize: 1 }, 2);
    assert.equal(item.statusCode.name, "Good");
    await subscription.terminate();
    const call = async () => (await session.call({ objectId, methodId })).statusCode.isGood();
    await eventually("the call", call);
  });

  it("answers a Publish under the newest keys, however long it has waited", async (test) => {
    const quiet = await rig.clientIn(join(folder, "scada"), {
      defaultSecureTokenLifetime: 4000,
      tokenRenewalInterval: 1000,
    });
    test.after(() => quiet.disconnect());
    await quiet.connect(url);
    const own = await rig.logIn(quiet, "olga", password);
    const subscription = await own.createSubscription2({
      requestedPublishingInterval: 100,
      requestedMaxKeepAliveCount: 400,
      publishingEnabled: true,
    });
    const limit = { nodeId: own.id("Turbine/1/PowerLimit"), attributeId: 13 };
    const values = [];
    (await subscription.monitor(limit, {}, 2)).on("changed", (one) => values.push(one.value.value));
    for (let count = 0; count < 7; ++count) await once(quiet, "security_token_renewed");
    await eventually("the new limit", async () => {
      const order = { turbines: [1], power_limit_w: 123_000 };
      await rig.http(folder, "POST", "/setpoints", order).catch(console.error);
      return values.includes(123);
    });
  });

  it("lets an operator in though a viewer has left every session open", async (test) => {
    await rig.http(folder, "POST", "/accounts", { name: "poller", role: "viewer", password });
    const other = await rig.clientIn(join(folder, "scada"), { keepSessionAlive: false });
    test.after(() => other.disconnect());
    await other.connect(url);
    for (let count = 0; count < 55; ++count) {
      const isDecided = ({ message }) => message.includes("BadTooManySessions");
      await eventually("a login", () => rig.logIn(other, "poller", password).catch(isDecided));
    }
    await rig.logIn(other, "olga", password);
    assert.equal((await read("i=2267")).statusCode.name, "Good");
  });

  it("goes on after a step of its clock, and dates a gap as it does its values", async () => {
    const values = [];
    await rig.subscribeToAll(session, 0, (path, one) => path === "Farm/Flow" && values.push(one));
    const untilNext = (isGood) => {
      const seen = values.length;
      const fits = ({ statusCode }) => statusCode.isGood() === isGood;
      return eventually(`a value that is Good: ${isGood}`, () => values.slice(seen).find(fits));
    };
    const step_s = 3600;
    stepClock(step_s);
    // The stack has a clock of its own, which follows a few seconds later.
    const isStepped = async () =>
      (await read("i=2258")).serverTimestamp - Date.now() > step_s * 500;
    await eventually("the bridge's clock to be stepped", isStepped);
    await untilNext(true);
    await whilePaused("tidal-gateway", () => untilNext(false));
    await untilNext(true);
    for (const { sourceTimestamp } of values)
      assert.ok(sourceTimestamp - Date.now() < step_s * 500);
  });

  async function farmOfOneFrame() {
    const access = JSON.parse(readFileSync(join(folder, "access.json")));
    const stream = new LiveStream(new Gateways(access), access.token);
    stream.run();
    const space = ua.AddressSpace.create();
    await ua.generateAddressSpace(space, [ua.nodesets.standard]);
    const [frame] = await once(stream, "frame");
    const farm = new Farm(space, frame, { period_ms: 1000 });
    farm.update(frame);
    return { space, farm, frame };
  }

  it("widens the range of the farm's power as the farm grows", async () => {
    const { space, farm, frame } = await farmOfOneFrame();
    farm.update({ ...frame, summary: { ...frame.summary, turbines: 6, rated_w: 3e6 } });
    const range = space.findNode("ns=1;s=Farm/Power").getPropertyByName("EURange");
    assert.equal(range.readValue().value.value.high, 3);
  });

  it("gives each turbine the ranges of its type", async () => {
    const { space, farm, frame } = await farmOfOneFrame();
    for (const name of ["small", "large"]) farm.addTurbine(name);
    const [small] = frame.summary.types;
    const ratings = { ...small.ratings, power_w: 5e6, cut_out_m_s: 25 };
    const large = { name: "large", ratings, turbines: [{ first: 1, last: 1 }] };
    const types = [{ ...small, turbines: [{ first: 0, last: 0 }] }, large];
    farm.update({ ...frame, summary: { ...frame.summary, ratings, types } });
    const highOf = (path) =>
      space.findNode(`ns=1;s=${path}`).getPropertyByName("EURange").readValue().value.value.high;
    const paths = ["Turbine/0/Power", "Turbine/1/Power", "Turbine/0/Flow", "Turbine/1/Flow"];
    assert.deepEqual([...paths, "Farm/Flow"].map(highOf), [500, 5000, 6, 37.5, 37.5]);
  });

  it("shows a gap where its steady clock has missed some time, as in a suspend", async () => {
    const { space, farm, frame } = await farmOfOneFrame();
    const qualities = [];
    const flow = space.findNode("ns=1;s=Farm/Flow");
    flow.on("value_changed", ({ statusCode }) => qualities.push(statusCode.name));
    farm.update({ ...frame, utc_ms: frame.utc_ms + 100 });
    farm.update({ ...frame, utc_ms: frame.utc_ms + 3_600_000 });
    assert.deepEqual(qualities, ["BadNoCommunication", "Good"]);
  });

  it("turns every value Bad, though a subscriber's queue is full", async () => {
    const paused = await session.createSubscription2({ publishingEnabled: false });
    const queue = { samplingInterval: 0, queueSize: 2, discardOldest: false };
    const limit = { nodeId: session.id("Turbine/0/PowerLimit"), attributeId: 13 };
    const item = await paused.monitor(limit, queue, ua.TimestampsToReturn.Source);
    const queued = [];
    item.on("changed", ({ statusCode }) => queued.push(statusCode));
    for (const limit_kw of [100, 200]) {
      const order = { turbines: [0], power_limit_w: limit_kw * 1000 };
      await eventually("the limit", async () => {
        await rig.http(folder, "POST", "/setpoints", order).catch(console.error);
        return (await read(limit.nodeId)).value.value === limit_kw;
      });
    }
    await whilePaused("tidal-gateway", async () => {
      const isBad = async () => (await read(session.id("Turbine/1/Run"))).statusCode.isBad();
      await eventually("a later variable to turn Bad", isBad);
      await paused.setPublishingMode(true);
      await eventually("the queue", () => queued.length === 2);
    });
    assert.match(queued[1].name, /^BadNoCommunication/);
    assert.ok(queued[1].hasOverflowBit);
    await paused.terminate();
  });

  it("finds each turbine under the name that the gateways now give it", async (test) => {
    const { gateways, token } = JSON.parse(readFileSync(join(folder, "access.json")));
    let turbines = ["North", "South"];
    const proxy = createServer((asked, response) => {
      if (asked.url.endsWith("/names")) return response.end(JSON.stringify({ turbines }));
      const { method, headers } = asked;
      const passed = request(gateways[0] + asked.url, { method, headers }, (answer) =>
        answer.pipe(response.writeHead(answer.statusCode, answer.headers)),
      );
      return asked.pipe(passed.on("error", () => response.destroy()));
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    const other = join(folder, "renamed");
    const access = { gateways: [`http://127.0.0.1:${proxy.address().port}`], token };
    mkdirSync(other);
    writeFileSync(join(other, "access.json"), JSON.stringify(access), { mode: 0o600 });
    const browser = await rig.clientIn(join(other, "scada"));
    await rig.tidal("opcua", "trust", browser.certificateFile, "--dir", other);
    const second = await rig.startBridge(other);
    test.after(async () => {
      await browser.disconnect();
      await second.stop();
      proxy.close().closeAllConnections();
    });
    await browser.connect(second.url);
    const own = await rig.logIn(browser, "olga", password);
    const children = () => rig.childrenOf(own, [own.id("Turbines")], "Organizes");
    const north = async () => (await children()).find((one) => one.browseName.name === "North");
    const byPath = async () => {
      const path = ua.makeBrowsePath(own.id("Turbines"), `/${(await north()).browseName}`);
      return (await own.translateBrowsePath(path)).targets.map(({ targetId }) => targetId.value);
    };
    assert.deepEqual(await byPath(), ["Turbine/0"]);

    turbines = ["South", "North"];
    await eventually("the new name", async () => (await north()).nodeId.value === "Turbine/1");
    assert.equal((await north()).displayName.text, "North");
    assert.deepEqual(await byPath(), ["Turbine/1"]);
    assert.equal((await children()).length, 2);
  });

  it("has a ServiceLevel that falls with what it can serve", async () => {
    await untilLevel(255);
    await whilePaused("tidal-gateway", () => untilLevel(1));
    await untilLevel(255);
    await whilePaused("turbine 1 ", () => untilLevel(99));
  });
});
