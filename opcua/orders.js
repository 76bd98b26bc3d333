// Takes an order to a gateway, and turns its outcome into a status code. Only `saved` is Good.
//
// An order is sent once, with an expiry, so that a gateway which hangs cannot apply it when it
// wakes. A stop is the exception: it does no harm twice, so every gateway is tried.
import { randomBytes } from "node:crypto";
import { StatusCodes } from "node-opcua";
import { log } from "./messages.js";

const lifetime_cycles = 40; // a unit takes at most 45
const order_timeout_ms = 3000;
const most_under_way = 32; // so that one Write to every turbine does not flood a gateway
const longest_wait_ms = 3000; // for a turn; an order that is older may no longer be meant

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

export class Orders {
  #gateways;
  #underWay = 0;
  #waiting = [];

  constructor(gateways) {
    this.#gateways = gateways;
  }

  /**
   * An order is `{path, body, expires, isStop}`. A session's orders for one
   * turbine are sent one after another, so that a start cannot overtake the stop that follows it.
   */
  async give(user, order) {
    // JSON would turn NaN into null, which means "no limit".
    const isUnwritable = (value) => typeof value === "number" && !Number.isFinite(value);
    if (Object.values(order.body).some(isUnwritable)) return StatusCodes.BadOutOfRange;
    const deadline_ms = performance.now() + longest_wait_ms;
    const queue = String(order.body.turbines);
    const previous = user.queues.get(queue) ?? Promise.resolve();
    const answered = previous.then(() =>
      order.isStop ? this.#sendStop(user, order) : this.#sendInTurn(user, order, deadline_ms),
    );
    user.queues.set(queue, answered);
    return answered;
  }

  async #sendStop(user, order) {
    let status;
    for (const url of this.#gateways.urls) {
      const attempt = await this.#post(url, user, order);
      if (attempt.isGood()) return attempt;
      if (status !== unknown) status = attempt;
      if (attempt === StatusCodes.BadUserAccessDenied) break;
    }
    return status;
  }

  async #sendInTurn(user, order, deadline_ms) {
    if (this.#underWay < most_under_way) ++this.#underWay;
    else await new Promise((resolve) => this.#waiting.push(resolve));
    try {
      if (performance.now() > deadline_ms) return StatusCodes.BadServerTooBusy;
      return await this.#sendOnce(user, order);
    } finally {
      const next = this.#waiting.shift();
      if (next) next();
      else --this.#underWay;
    }
  }

  /** Asking for the cycles also finds a gateway that is alive, before anything is at stake. */
  async #sendOnce(user, order) {
    let status = StatusCodes.BadNoCommunication;
    for (const url of this.#gateways.urls) {
      const reply = await this.#gateways.callAt(url, "/cycles", { token: user.token });
      if (reply.status === 401) return statusOf(reply);
      if (!reply.body.cycles?.some(Boolean)) continue;
      const label = order.expires ? labelFor(order.body.turbines, reply.body.cycles) : {};
      status = await this.#post(url, user, { ...order, body: { ...order.body, ...label } });
      if (status !== StatusCodes.BadNotSupported) break; // else this one is of an earlier build
    }
    return status;
  }

  async #post(url, user, { path, body }) {
    const request = { method: "POST", token: user.token, body, timeout_ms: order_timeout_ms };
    const reply = await this.#gateways.callAt(url, path, request);
    const status = statusOf(reply);
    // A status code has no room for the gateway's sentence.
    if (!status.isGood()) log(`${path} by ${user.name}: ${status.name}: ${reply.body.detail}`);
    return status;
  }
}

function labelFor(turbines, cycles) {
  return {
    id: randomBytes(8).toString("hex"),
    expires_cycle: turbines.map((turbine) => cycles[turbine] + lifetime_cycles),
    first_attempt: true,
  };
}
