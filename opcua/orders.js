// Takes an order to a gateway, and turns its outcome into a status code. Only `saved` is Good.
//
// An order applies once, and has an expiry, so that a gateway which hangs cannot apply it when it
// wakes. A stop or a lock has none, and every gateway is tried. One that hung drops its copy, or
// it could undo what followed the answer. So a copy that is still on its way is withdrawn too,
// and it names its last cycle, in case a proxy holds it.
//
// An order may wait here, and a stop may be saved meanwhile, by any route. So its id, its deadline,
// the stops that it may lift and the export limit that it may replace are fixed when it is
// received, and not when it is sent.
import { randomBytes } from "node:crypto";
import { setImmediate as nextTurn } from "node:timers/promises";
import { StatusCodes } from "node-opcua";
import { log } from "./messages.js";
import { callAs } from "./users.js";

const lifetime_cycles = 40; // a unit takes at most 45
const order_timeout_ms = 3000;
const longest_way_ms = 2000; // of a stop, while it can still be sent on
const most_under_way = 32; // so that one Write to every turbine does not flood a gateway
const most_stops_alike = 2; // under way, so that a repeat passes one that a hung gateway has
const most_viewers_stops = 2; // under way, of all viewers together
const longest_wait_ms = 3000; // for a turn; an order that is older may no longer be meant
const tick_ms = 100;

const no_stops = "0:0";

const unknown = StatusCodes.BadTimeout;

const byHttpStatus = {
  400: StatusCodes.BadOutOfRange,
  401: StatusCodes.BadUserAccessDenied,
  403: StatusCodes.BadUserAccessDenied,
  404: StatusCodes.BadNotSupported,
  409: StatusCodes.BadInvalidState,
  429: StatusCodes.BadServerTooBusy,
  503: StatusCodes.BadResourceUnavailable,
};

const byReason = {
  out_of_range: StatusCodes.BadOutOfRange,
  busy: StatusCodes.BadServerTooBusy,
  unheard: StatusCodes.BadNoCommunication,
  no_majority: StatusCodes.BadNoCommunication,
  retired: StatusCodes.BadOutOfService,
};

/** An order for many turbines that was saved at only some is neither Good nor refused. */
export function statusOf({ status, body }) {
  // An export limit is in force even if only one gateway has it on disk.
  if (status === 200 && body.outcome && body.outcome !== "saved") return StatusCodes.Uncertain;
  if (status === 200) return StatusCodes.Good;
  if (!body.results) return byHttpStatus[status] ?? unknown;
  if (body.results.some(({ outcome }) => outcome !== "refused")) return unknown;
  return byReason[body.results[0].reason] ?? StatusCodes.BadInvalidState;
}

/**
 * Each turbine's newest stops and the newest export order, as a gateway last gave them. They are
 * passed on unread.
 */
class KnownOrders {
  stops = [];
  exportLabel;
  #gateways;
  #tokens;
  #url;
  #clock;
  #current = Promise.resolve();
  #next;

  /** `tokens()` lists those to read with. The first that has not ended is used. */
  constructor(gateways, tokens) {
    this.#gateways = gateways;
    this.#tokens = tokens;
  }

  /** Resolves after a call that began later than now. Calls go one at a time, and are shared. */
  refresh(url) {
    this.#url = url;
    return (this.#next ??= this.#current.then(() => {
      this.#next = undefined;
      return (this.#current = this.#fetch());
    }));
  }

  /** The cycle that a turbine will be in, if it is known. */
  cycleAfter(wait_ms, turbine) {
    const cycle = this.#clock?.cycles[turbine];
    if (!cycle) return undefined;
    const { read_ms, cycle_us } = this.#clock;
    return cycle + Math.floor(((performance.now() - read_ms + wait_ms) * 1000) / cycle_us);
  }

  async #fetch() {
    const [cycles, limit] = await Promise.all([this.#get("/cycles"), this.#get("/export-limit")]);
    await nextTurn(); // an order that is already in a socket came before this answer
    this.stops = cycles.body.known_stops ?? this.stops;
    if (cycles.body.cycle_us) this.#clock = { ...cycles.body, read_ms: performance.now() };
    if (limit.status === 200) this.exportLabel = { if_order: limit.body.order };
  }

  async #get(path) {
    const url = this.#url;
    let reply;
    for (const token of this.#tokens()) {
      reply = await this.#gateways.callAt(url, path, { token });
      if (reply.status !== 401) break;
    }
    return reply;
  }
}

/** Lets only so many jobs run at once. The others wait in order. */
class Turns {
  #free;
  #waiting = [];

  constructor(count) {
    this.#free = count;
  }

  async take(job) {
    if (this.#free > 0) --this.#free;
    else await new Promise((resolve) => this.#waiting.push(resolve));
    try {
      return await job();
    } finally {
      const next = this.#waiting.shift();
      if (next) next();
      else ++this.#free;
    }
  }
}

/**
 * One session's stops and locks. One Write may hold thousands, and a connection for each would hold
 * up everybody's stops. So each waits for its like at the same turbines, and for nothing else.
 */
class SessionStops {
  #turns = new Map(); // by path and turbines
  #unsent = new Map(); // the answer to come, by the whole order

  give({ path, body, farmSize }, send) {
    const kind = `${path} ${body.turbines}`;
    const whole = JSON.stringify([path, body, farmSize]);
    if (this.#unsent.has(whole)) return this.#unsent.get(whole);
    if (!this.#turns.has(kind)) this.#turns.set(kind, new Turns(most_stops_alike));
    let isSent = false;
    const answered = this.#turns.get(kind).take(() => {
      isSent = true;
      this.#unsent.delete(whole);
      return send();
    });
    if (!isSent) this.#unsent.set(whole, answered);
    return answered;
  }
}

export class Orders {
  #gateways;
  #known;
  #openExports = new Map(); // the user of each, by its receipt
  #turns = new Turns(most_under_way);
  #viewersTurns = new Turns(most_viewers_stops);
  #stopsByUser = new WeakMap();
  #socketsRead_ms = performance.now();

  /** `token` is the bridge's own, which only reads. If it ends, `sessionTokens()` stand in. */
  constructor(gateways, token, sessionTokens = () => []) {
    this.#gateways = gateways;
    this.#known = new KnownOrders(gateways, () => [token, ...sessionTokens()]);
    // If the bridge was paused, an order may have lain in its socket since the last of these.
    const noteRead = () => (this.#socketsRead_ms = performance.now());
    setInterval(() => setImmediate(noteRead), tick_ms).unref();
  }

  /** Until this has been called after a stop, no order lifts that stop. */
  learnStops(url) {
    return this.#known.refresh(url);
  }

  /**
   * An order is `{path, body, expires, isStop, isUnlock, namesPrevious}`, and must be given as soon
   * as it is received. A session's orders for one turbine are sent one after another, but a stop
   * passes all that are not stops. An order for the whole farm also has `farmSize`: how many turbines
   * there were, retired or not, in the frame from which it lists them. That frame may be old.
   */
  async give(user, order) {
    // JSON would turn NaN into null, which means "no limit".
    const isUnwritable = (value) => typeof value === "number" && !Number.isFinite(value);
    if (Object.values(order.body).some(isUnwritable)) return StatusCodes.BadOutOfRange;
    const receipt = {
      id: randomBytes(8).toString("hex"),
      deadline_ms: this.#socketsRead_ms + longest_wait_ms,
      stops: this.#known.stops,
      exportLabel: this.#known.exportLabel,
    };
    if (order.namesPrevious) this.#openExports.set(receipt, user);
    const queue = String(order.body.turbines);
    const previous = user.queues.get(queue) ?? Promise.resolve();
    const answered = order.isStop
      ? this.#stopsOf(user).give(order, () => this.#sendStopInTurn(user, order))
      : previous.then(() => this.#sendInTurn(user, order, receipt));
    user.queues.set(
      queue,
      Promise.allSettled([previous, answered]).then(() => {}),
    );
    return answered.finally(() => this.#openExports.delete(receipt));
  }

  #stopsOf(user) {
    if (!this.#stopsByUser.has(user)) this.#stopsByUser.set(user, new SessionStops());
    return this.#stopsByUser.get(user);
  }

  /** A gateway refuses a viewer's stop and audits it. Many at once would hold up the real ones. */
  #sendStopInTurn(user, order) {
    const send = () => this.#sendStop(user, order);
    return user.role === "viewer" ? this.#viewersTurns.take(send) : send();
  }

  async #sendStop(user, order) {
    let status;
    const mayHaveHung = [];
    const body = order.farmSize ? { ...order.body, turbines: "all" } : order.body;
    for (const url of this.#gateways.urls) {
      const last = this.#known.cycleAfter(longest_way_ms, order.body.turbines[0]);
      const path = `${order.path}?unless_hung=1${last ? `&last_cycle=${last}` : ""}`;
      const reply = await this.#post(url, user, { path, body });
      let attempt = statusOf(reply);
      if (attempt.isGood() && (await this.#lacksTurbines(url, user, order, reply)))
        attempt = unknown;
      if (mayBeDropped(reply)) mayHaveHung.push(url);
      if (attempt.isGood()) {
        await this.learnStops(url); // so that an order which follows the answer can lift it
        return attempt;
      }
      if (status !== unknown) status = attempt;
      // One gateway may lack a login or a role that another has, and a proxy has rules of its own.
      if (attempt === StatusCodes.BadUserAccessDenied && user.role === "viewer") break;
    }
    // No gateway has saved it, and a late stop is better than none.
    const lastResort = { path: order.path, body, mayArriveLate: true };
    for (const url of mayHaveHung) void this.#post(url, user, lastResort);
    return mayHaveHung.length > 0 ? unknown : status;
  }

  /** A gateway's "all" leaves out the turbines that are retired, but also any that its plan lacks. */
  async #lacksTurbines(url, user, { body, farmSize }, reply) {
    if (!farmSize) return false;
    const stopped = new Set(reply.body.results?.map(({ turbine }) => turbine));
    if (body.turbines.every((turbine) => stopped.has(turbine))) return false;
    const plan = await callAs(user, this.#gateways, url, "/cycles");
    return !(plan.body.cycles?.length >= farmSize);
  }

  #sendInTurn(user, order, receipt) {
    return this.#turns.take(() =>
      isOverdue(receipt) ? StatusCodes.BadServerTooBusy : this.#sendOnce(user, order, receipt),
    );
  }

  /**
   * Asking for the cycles also finds a gateway that is alive, before anything is at stake. Any answer
   * but the order's result may be a proxy's, so then the next gateway is given it. If a copy may have
   * applied, only a limit goes on, under the same label.
   */
  async #sendOnce(user, order, receipt) {
    let status = StatusCodes.BadNoCommunication;
    let open; // the label of a copy that may have applied
    for (const url of this.#gateways.urls) {
      const reply = await callAs(user, this.#gateways, url, "/cycles");
      if (reply.status === 401) status = statusOf(reply);
      if (!reply.body.cycles?.some(Boolean)) continue;
      if (!open && reply.body.cycles.length > order.farmSize) {
        log(`${order.path} by ${user.name}: not sent, as the farm has grown since the last frame`);
        return StatusCodes.BadNoCommunication;
      }
      const label =
        open ??
        (order.namesPrevious ? receipt.exportLabel : labelFor(order, receipt, reply.body.cycles));
      if (!label) break;
      if (isOverdue(receipt)) return open ? unknown : StatusCodes.BadServerTooBusy;
      const answer = await this.#post(url, user, { ...order, body: { ...order.body, ...label } });
      if (order.namesPrevious) await this.#followOwnExport(user, label, answer);
      status = statusOf(answer);
      if (order.isUnlock && status.isGood()) await this.learnStops(url); // it may count as a stop
      if (answer.status === 200) return status;
      if (answer.status === 409 || answer.body.results) break;
      if (status !== unknown) continue;
      if (!isLimit(order)) break;
      open = { ...label, first_attempt: undefined };
    }
    return open ? unknown : status;
  }

  /**
   * An export limit has no expiry. It names the one before, so it cannot replace a newer one. But a
   * session's next limit is meant to replace its last, even if it came before that was answered.
   */
  async #followOwnExport(user, replaced, { url, status, body }) {
    if (status !== 0) await this.#known.refresh(url);
    if (status !== 200) return;
    for (const [receipt, its] of this.#openExports) {
      const isNext = its === user && receipt.exportLabel?.if_order === replaced.if_order;
      if (isNext) receipt.exportLabel = { if_order: body.order };
    }
  }

  async #post(url, user, { path, body, mayArriveLate }) {
    const request = { method: "POST", body, timeout_ms: order_timeout_ms };
    const reply = await callAs(user, this.#gateways, url, path, { ...request, mayArriveLate });
    const status = statusOf(reply);
    // A status code has no room for the gateway's sentence.
    if (!status.isGood()) log(`${path} by ${user.name}: ${status.name}: ${reply.body.detail}`);
    return reply;
  }
}

const mayBeDropped = ({ status, body }) =>
  status === 0 || body.results?.some(({ reason }) => reason === "expired");

const isLimit = ({ body }) => (body.limit_w ?? body.power_limit_w ?? body.speed_limit_urad_s) >= 0;

const isOverdue = ({ deadline_ms }) => performance.now() > deadline_ms;

/** An unlock takes no id, and the gateway gives it its expiry. */
function labelFor({ body: { turbines }, expires, isUnlock }, { id, stops }, cycles) {
  if (!expires && !isUnlock) return {};
  const known_stops = turbines.map((turbine) => stops[turbine] ?? no_stops);
  if (isUnlock) return { known_stops };
  const expires_cycle = turbines.map((turbine) => cycles[turbine] + lifetime_cycles);
  return { id, expires_cycle, known_stops, first_attempt: true };
}
