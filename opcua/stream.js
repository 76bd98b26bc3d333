// The one live stream that serves every client, and whether its newest frame is still current.
//
// Frames that queued up on the way arrive in a burst, and would pass for live. So, as in the
// console, a connection's first frame is dated by the request, and the others by the first.
import { EventEmitter } from "node:events";
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";
import { log } from "./messages.js";

const next_gateway_after_ms = 500;
const stale_after_ms = 1000; // leaves time to fail over first
const tick_ms = 100;
const comparison_period_ms = 1000;

/** Of the events that arrive together, only the last: each frame is complete in itself. */
async function* newestEvents(response) {
  let unfinished = "";
  for await (const text of response.setEncoding("utf8")) {
    // A large farm's frame comes in many parts, and only the new part is searched.
    const lines = text.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop();
    const last = lines.findLast((line) => line.startsWith("data:"));
    if (last) yield last.slice("data:".length);
  }
}

/** Sockets are read before each check, so that our own busy spell is not taken for silence. */
const checkOften = (check) => setInterval(() => setImmediate(check), tick_ms);

/**
 * Emits "frame" with each frame and its gateway's URL, and "stale" once when they cease. While the
 * token is refused it emits "refused" with the URL, about as often as frames would come.
 */
export class LiveStream extends EventEmitter {
  #gateways;
  #token;
  #written_ms; // of the newest frame, by the steady clock; undefined while stale
  #problems = new Map(); // the last that was logged for each gateway

  constructor(gateways, token) {
    super();
    this.#gateways = gateways;
    this.#token = token;
  }

  get #isOverdue() {
    return performance.now() - this.#written_ms > stale_after_ms;
  }

  #checkAge() {
    if (!this.#isOverdue) return;
    this.#written_ms = undefined;
    log("no gateway sends live data, so every value is now Bad");
    this.emit("stale");
  }

  /** A request that waited out a pause comes before the next check, so await this to answer it. */
  async catchUp() {
    if (!this.#isOverdue) return;
    for (let turn = 0; turn < 2; ++turn) await nextTurn(); // so that every socket is read
    this.#checkAge();
  }

  async run() {
    checkOften(() => this.#checkAge());
    for (; ; await sleep(tick_ms)) {
      const [url] = this.#gateways.urls;
      const problem = await this.#follow(url);
      if (this.#problems.get(url) !== problem) log(`leaving the gateway ${url}: ${problem}`);
      this.#problems.set(url, problem);
      this.#gateways.demote(url);
    }
  }

  async #leaveIfAnotherHearsMore(url, connection) {
    for (;;) {
      await sleep(comparison_period_ms);
      if (connection.signal.aborted) return;
      const best = await this.#gateways.preferBestInformed(url, this.#token);
      if (best !== url) return connection.abort("another hears more turbines");
    }
  }

  /** Returns why this gateway will no longer do. */
  async #follow(url) {
    const connection = new AbortController();
    const { signal } = connection;
    let lastFrame_ms = performance.now();
    let lastReport_ms = lastFrame_ms;
    const asked_ms = lastFrame_ms;
    let offset_ms; // between the gateway's clock and ours
    const watchdog = checkOften(() => {
      const now_ms = performance.now();
      if (now_ms - lastFrame_ms > next_gateway_after_ms) connection.abort("it is silent or late");
      if (now_ms - lastReport_ms > stale_after_ms) connection.abort("it hears no turbine");
    });
    this.#leaveIfAnotherHearsMore(url, connection);
    try {
      const response = await this.#gateways.open(url, "/stream", { token: this.#token, signal });
      if (response.statusCode === 401) {
        this.emit("refused", url);
        return "it refuses the bridge's token";
      }
      if (response.statusCode !== 200) return `it answers ${response.statusCode}`;
      for await (const data of newestEvents(response)) {
        const frame = JSON.parse(data);
        offset_ms ??= asked_ms - frame.utc_ms;
        offset_ms = Math.min(offset_ms, performance.now() - frame.utc_ms);
        lastFrame_ms = frame.utc_ms + offset_ms;
        if (frame.turbines.condition.some((condition) => condition !== "stale")) {
          lastReport_ms = lastFrame_ms;
          this.#problems.delete(url);
        }
        if (performance.now() - lastFrame_ms > next_gateway_after_ms) continue;
        this.#written_ms = lastFrame_ms;
        this.emit("frame", frame, url);
      }
      return signal.reason ?? "it ended the stream";
    } catch (error) {
      return signal.reason ?? error.message;
    } finally {
      clearInterval(watchdog);
      connection.abort();
    }
  }
}
