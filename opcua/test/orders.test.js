// The bridge's orders, against gateways that answer only when the test lets them.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { it } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { Gateways } from "../gateways.js";
import { Orders } from "../orders.js";
import { farmMethods, turbineMethods, turbineTags } from "../tags.js";

class HeldGateways {
  urls = ["first"];
  stop = "1:0";
  exportOrder = "7-1";
  posts = [];

  async callAt(_, path, { body }) {
    if (path === "/cycles") return { status: 200, body: { cycles: [9], known_stops: [this.stop] } };
    if (!body) return { status: 200, body: { order: this.exportOrder } };
    const given = await new Promise((answer) => this.posts.push({ body, answer }));
    return { status: 200, body: given ?? {} };
  }

  /** No timer is involved, so whatever can be sent has been sent after a few turns. */
  async next() {
    for (let turn = 0; turn < 10; ++turn) await nextTurn();
    assert.equal(this.posts.length, 1);
    return this.posts.pop();
  }
}

async function bridge(test) {
  test.mock.method(performance, "now", () => 0);
  const gateways = new HeldGateways();
  const orders = new Orders(gateways);
  await orders.learnStops("first");
  const user = { queues: new Map() };
  return { gateways, orders, give: (order) => orders.give(user, order) };
}

const limit = turbineTags.PowerLimit.write(1000, [0]);
const run = turbineTags.Run.write(true, [0]);
const stop = turbineTags.Run.write(false, [0]);
const restart = turbineMethods.Restart.call([0]);
const unlock = turbineMethods.Unlock.call([0]);

for (const [name, start] of Object.entries({ run, restart, unlock })) {
  it(`lets an order to ${name} lift only the stops known when it was received`, async (test) => {
    const { gateways, orders, give } = await bridge(test);
    give(limit);
    give(start);
    const first = await gateways.next();
    gateways.stop = "2:0";
    await orders.learnStops("first");
    first.answer();
    assert.deepEqual((await gateways.next()).body.known_stops, ["1:0"]);
  });
}

it("sends a stop past the orders that wait, and lets the next order lift it", async (test) => {
  const { gateways, give } = await bridge(test);
  give(limit);
  const first = await gateways.next();
  const stopped = give(stop);
  const second = await gateways.next();
  assert.equal(second.body.run, false);
  gateways.stop = "2:0";
  second.answer();
  await stopped;
  give(run);
  first.answer();
  assert.deepEqual((await gateways.next()).body.known_stops, ["2:0"]);
});

it("lets an order to run follow its own unlock, which counts as a stop", async (test) => {
  const { gateways, give } = await bridge(test);
  const unlocked = give(unlock);
  const first = await gateways.next();
  gateways.stop = "2:0";
  first.answer();
  await unlocked;
  give(run);
  assert.deepEqual((await gateways.next()).body.known_stops, ["2:0"]);
});

it("says nothing of the locks or the stop of a turbine that a frame lacks", () => {
  const frame = { turbines: { condition: ["commanded"], run: [true] }, locked: [], stops: [] };
  assert.equal(turbineTags.Locked.read(frame, 0), false);
  for (const tag of ["Locked", "StopCause"]) assert.equal(turbineTags[tag].read(frame, 1), null);
});

it("floods no gateway with stops, and holds none up behind another turbine's", async (test) => {
  const { gateways, give } = await bridge(test);
  const repeats = Array.from({ length: 100 }, () => give(stop));
  for (let count = 0; count < 100; ++count) give(turbineMethods.Lock.call([0], `reason ${count}`));
  give(turbineTags.Run.write(false, [1]));
  await nextTurn();
  const stopsSent = () => gateways.posts.filter(({ body }) => body.run === false);
  assert.equal(gateways.posts.length, 5);
  assert.deepEqual(stopsSent().at(-1).body.turbines, [1]);

  // One more serves all that waited, since it is sent after they were received.
  for (let turn = 0; turn < 20; ++turn, await nextTurn()) {
    for (const { answer } of stopsSent()) answer();
  }
  assert.equal(stopsSent().length, 4);
  assert.ok((await Promise.all(repeats)).every((status) => status.isGood()));
});

it("lets viewers' stops take turns, whatever their sessions and turbines", async (test) => {
  const { gateways, orders, give } = await bridge(test);
  for (let turbine = 0; turbine < 50; ++turbine) {
    orders.give({ role: "viewer", queues: new Map() }, turbineTags.Run.write(false, [turbine]));
  }
  give(turbineTags.Run.write(false, [99]));
  await nextTurn();
  assert.deepEqual(
    gateways.posts.flatMap(({ body }) => body.turbines),
    [0, 1, 99],
  );
});

it("names the export limit that an order is to replace", async (test) => {
  const { gateways, give } = await bridge(test);
  give(farmMethods.LiftExportLimit.call());
  assert.deepEqual((await gateways.next()).body, { limit_w: null, if_order: "7-1" });
});

it("lets an export order replace only the one known when it was received", async (test) => {
  const { gateways, orders, give } = await bridge(test);
  give(farmMethods.LiftExportLimit.call());
  gateways.exportOrder = "8-2";
  await orders.learnStops("first");
  assert.equal((await gateways.next()).body.if_order, "7-1");
});

it("lets a session's export order replace its last, and nobody's since", async (test) => {
  const { gateways, give } = await bridge(test);
  give(farmMethods.SetExportLimit.call([], 1, 1));
  give(farmMethods.LiftExportLimit.call());
  const first = await gateways.next();
  gateways.exportOrder = "9-2";
  first.answer({ order: "8-1" });
  assert.equal((await gateways.next()).body.if_order, "8-1");
});

it("gives orders first to the gateway that hears the most turbines", async () => {
  const [first, hung, second] = [1, 2, 3].map((port) => `http://127.0.0.1:${port}`);
  const unheard = { [first]: [0, 1], [second]: [1] };
  const gateways = new Gateways({ gateways: [first, hung, second] });
  gateways.callAt = async (url) => ({
    body: unheard[url] ? { cycles: [9, 9], unheard: unheard[url] } : {},
  });
  assert.equal(await gateways.preferBestInformed(first), second);
  assert.equal(gateways.urls[0], second);
  unheard[first] = [0];
  assert.equal(await gateways.preferBestInformed(second), second);
});

it("says that a turbine is not locked only if its gateway can know", () => {
  const frame = {
    turbines: { condition: Array(4).fill("commanded"), run: [true, false, null, false] },
    locked: [1],
    awaiting_locks: [3],
  };
  const read = [0, 1, 2, 3].map((turbine) => turbineTags.Locked.read(frame, turbine));
  assert.deepEqual(read, [false, true, null, null]);
});

it("drops an order whose time ran out while a gateway was sought", async (test) => {
  const { gateways, give } = await bridge(test);
  const callAt = gateways.callAt.bind(gateways);
  gateways.callAt = (...call) => {
    performance.now.mock.mockImplementation(() => 4000);
    return callAt(...call);
  };
  assert.equal((await give(limit)).name, "BadServerTooBusy");
});

/** Gives a lock to gateways of which only `alive` answers. Returns its status and who got what. */
async function lockWith(alive) {
  const posts = [];
  const callAt = async (url, path, { body }) => {
    if (body) posts.push(`${url} ${path}`);
    return { status: url === alive ? 200 : 0, body: {} };
  };
  const orders = new Orders({ urls: ["first", "second"], callAt });
  const lock = { path: "/lock", body: { turbines: [0], reason: "divers" }, isStop: true };
  return [(await orders.give({ queues: new Map() }, lock)).name, ...posts];
}

it("leaves a lock with a gateway that hangs only if it is not answered Good", async () => {
  const tried = ["first /lock?unless_hung=1", "second /lock?unless_hung=1"];
  assert.deepEqual(await lockWith("second"), ["Good", ...tried]);
  assert.deepEqual(await lockWith(), ["BadTimeout", ...tried, "first /lock", "second /lock"]);
});

it("names a last cycle in each copy of a lock but those that are its last resort", async (test) => {
  test.mock.method(performance, "now", () => 0);
  const posts = [];
  const callAt = async (_, path, { body }) => {
    if (body) posts.push(path);
    return { status: 0, body: path === "/cycles" ? { cycle_us: 10_000, cycles: [7, 1000] } : {} };
  };
  const orders = new Orders({ urls: ["first"], callAt });
  await orders.learnStops("first");
  performance.now.mock.mockImplementation(() => 500);
  await orders.give({ queues: new Map() }, turbineMethods.Lock.call([1], "divers"));
  assert.deepEqual(posts, ["/lock?unless_hung=1&last_cycle=1250", "/lock"]);
});

/** Calls a method of a farm whose last frame had two turbines. `plans` has each gateway's turbines. */
async function callOfFarm(test, method, plans, retired = []) {
  test.mock.method(performance, "now", () => 0);
  const posts = [];
  const callAt = async (url, path, { body }) => {
    const plan = [...Array(plans[url]).keys()];
    if (!body)
      return { status: 200, body: path === "/cycles" ? { cycles: plan.map(() => 9) } : {} };
    posts.push(`${url} ${body.turbines}`);
    const turbines = body.turbines === "all" ? plan : body.turbines;
    const inService = turbines.filter((turbine) => !retired.includes(turbine));
    return { status: 200, body: { results: inService.map((turbine) => ({ turbine })) } };
  };
  const orders = new Orders({ urls: Object.keys(plans), callAt });
  const order = { ...farmMethods[method].call([0, 1]), farmSize: 2 };
  return [(await orders.give({ queues: new Map() }, order)).name, ...posts];
}

it("stops the farm as its gateway lists it, which may have grown or shrunk", async (test) => {
  assert.deepEqual(await callOfFarm(test, "Stop", { first: 4 }), ["Good", "first all"]);
  assert.deepEqual(await callOfFarm(test, "Stop", { first: 2 }, [1]), ["Good", "first all"]);
});

it("does not take the farm for stopped by a gateway that lacks some of it", async (test) => {
  const lacking = { first: 1 };
  assert.deepEqual(await callOfFarm(test, "Stop", lacking), ["BadTimeout", "first all"]);
  const tried = ["first all", "second all"];
  assert.deepEqual(await callOfFarm(test, "Stop", { ...lacking, second: 2 }), ["Good", ...tried]);
});

it("restarts no farm that has grown since the last frame", async (test) => {
  assert.deepEqual(await callOfFarm(test, "Restart", { first: 2 }), ["Good", "first 0,1"]);
  assert.deepEqual(await callOfFarm(test, "Restart", { first: 4 }), ["BadNoCommunication"]);
});

it("learns of stops and export orders under a session's login once its token has ended", async (test) => {
  test.mock.method(performance, "now", () => 0);
  const gateways = new HeldGateways();
  const callAt = gateways.callAt.bind(gateways);
  gateways.callAt = async (url, path, request) =>
    request.token === "valid" ? callAt(url, path, request) : { status: 401, body: {} };
  const orders = new Orders(gateways, "ended", () => ["removed", "valid"]);
  const give = (order) => orders.give({ token: "valid", queues: new Map() }, order);
  const stopped = give(stop);
  gateways.stop = "2:0";
  (await gateways.next()).answer();
  await stopped;
  give(run);
  assert.deepEqual((await gateways.next()).body.known_stops, ["2:0"]);
  give(farmMethods.LiftExportLimit.call());
  assert.equal((await gateways.next()).body.if_order, "7-1");
});

it("takes a limit to the next gateway after any answer that is not its result", async (test) => {
  test.mock.method(performance, "now", () => 0);
  const reads = { cycles: [9], order: "7-1" };
  for (const order of [limit, farmMethods.SetExportLimit.call([], 0, 1)]) {
    for (const failure of [0, 400, 401, 403, 429, 503, 504]) {
      const ids = new Set();
      const callAt = async (url, _, { body }) => {
        if (body) ids.add(`${body.id} ${body.expires_cycle} ${body.if_order}`);
        return body && url === "proxy"
          ? { status: failure, body: {} }
          : { status: 200, body: reads };
      };
      const orders = new Orders({ urls: ["proxy", "sound"], callAt });
      await orders.learnStops("sound");
      assert.equal((await orders.give({ queues: new Map() }, order)).name, "Good", `${failure}`);
      assert.equal(ids.size, 1);
    }
  }
});

it("does not call a limit refused if an earlier copy of it may have applied", async (test) => {
  test.mock.method(performance, "now", () => 0);
  const callAt = async (url, _, { body }) =>
    body ? { status: url === "proxy" ? 0 : 403, body: {} } : { status: 200, body: { cycles: [9] } };
  const orders = new Orders({ urls: ["proxy", "sound"], callAt });
  assert.equal((await orders.give({ queues: new Map() }, limit)).name, "BadTimeout");
});

/** How the connection of an order that is given up ends, at a gateway that never answers. */
async function endOfOrder(scheme, options) {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const url = `${scheme}://127.0.0.1:${server.address().port}`;
  const late = new AbortController();
  const order = { method: "POST", body: {}, signal: late.signal, ...options };
  new Gateways({ gateways: [url] }).open(url, "/lock", order).catch(() => {});
  const [socket] = await once(server, "connection");
  await once(socket, "data");
  late.abort();
  const end = await once(socket, "end").then(
    () => "closed",
    ({ code }) => code,
  );
  server.close();
  return end;
}

for (const scheme of ["http", "https"]) {
  it(`leaves no order that it has given up with the kernel, over ${scheme}`, async () => {
    assert.equal(await endOfOrder(scheme), "ECONNRESET");
    assert.equal(await endOfOrder(scheme, { mayArriveLate: true }), "closed");
  });
}

it("logs in at a gateway that lacks an unsaved login, and only then, to get a stop through", async () => {
  const gateways = {
    urls: ["cut off", "sound"],
    async callAt(url, path, { token }) {
      if (url === "cut off") return { status: 503, body: {} };
      if (path === "/session") return { status: 201, body: { token: "second" } };
      return { status: token === "second" ? 200 : 401, body: {} };
    },
  };
  const stopAs = async (login) =>
    (await new Orders(gateways).give({ queues: new Map(), token: "first", ...login }, stop)).name;
  assert.equal(await stopAs({ unsavedLogins: new Map([["cut off", "first"]]) }), "Good");
  assert.equal(await stopAs({}), "BadUserAccessDenied");
});

it("tells the gateways whose login it passes on, and whether that client is known", async () => {
  const { Users } = await import("../users.js");
  const sent = [];
  const call = async (_, { client, token }) => {
    sent.push([client, token]);
    return { status: 201, body: { outcome: "saved", known_client: "known" } };
  };
  const users = new Users({ call });
  for (const remoteAddress of ["10.0.0.1", "10.0.0.2", "10.0.0.1"]) {
    await users.logIn({ channel: { remoteAddress } }, "olga", "secret");
  }
  assert.deepEqual(sent.flat(), [
    "10.0.0.1",
    undefined,
    "10.0.0.2",
    undefined,
    "10.0.0.1",
    "known",
  ]);
});

it("takes a login that one gateway refuses only from another that hears turbines", async () => {
  const { Users } = await import("../users.js");
  const logIn = async (unheard) => {
    const gateways = {
      urls: ["refusing", "other"],
      call: async () => ({ url: "refusing", status: 401, body: {} }),
      callAt: async (url) => ({ url, status: 201, body: { token: "new", cycles: [9], unheard } }),
    };
    return (await new Users(gateways).logIn({}, "olga", "secret")).name;
  };
  assert.deepEqual([await logIn([]), await logIn([0])], ["Good", "BadUserAccessDenied"]);
});
