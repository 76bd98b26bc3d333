// Calls to the gateways' HTTP interface. Any gateway will do, and any may be dead or hung.
import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import net from "node:net";
import { json } from "node:stream/consumers";
import { partsOf, Routes } from "./routes.js";

const usual_timeout_ms = 1000;

// An idle connection is dropped before a gateway would drop it, which could lose a request.
const idle_timeout_ms = 2000;

/** Keeps the TCP socket under each connection, as only that can be reset. */
class TlsAgent extends https.Agent {
  createConnection(options) {
    const tcp = net.connect(options.port, options.host).setNoDelay();
    return Object.assign(super.createConnection({ ...options, socket: tcp }), { tcp });
  }
}

/**
 * After a plain close the kernel goes on sending a request, which may then arrive long after its
 * repeat, once a link has healed. A reset discards it.
 */
function withdraw(request) {
  const tcp = request.socket?.tcp ?? request.socket;
  if (tcp && !tcp.pending && !request.destroyed) tcp.resetAndDestroy();
}

/** A proxy's failure leaves open whether the gateway acted. Its refusal is as good as a gateway's. */
function isFromGateway(status, body) {
  if (status < 300 || body?.results) return Boolean(body);
  return status >= 500 ? body?.from === "gateway" : typeof body?.detail === "string";
}

export class Gateways {
  #routes;
  #agents;

  constructor({ gateways, authority }) {
    this.#routes = new Routes(gateways);
    const options = { keepAlive: true, timeout: idle_timeout_ms };
    const ca = authority ? readFileSync(authority) : undefined;
    this.#agents = { http: new http.Agent(options), https: new TlsAgent({ ...options, ca }) };
  }

  get ready() {
    return this.#routes.ready;
  }

  /** A route for each address. Those that have failed lately come last. */
  get urls() {
    return this.#routes.all;
  }

  demote(url) {
    this.#routes.demote(url);
  }

  /**
   * A gateway that is cut off from units still answers. So this puts first the one that hears the
   * most, which is `url` unless another hears more, and returns it.
   */
  async preferBestInformed(url, token) {
    const unheardAt = async (one) => {
      const { body } = await this.callAt(one, "/cycles", { token });
      return body.cycles?.some(Boolean) ? (body.unheard?.length ?? 0) : Infinity;
    };
    const own = await unheardAt(url);
    const others = own === 0 ? [] : this.urls.filter((other) => other !== url);
    const counts = await Promise.all(others.map(unheardAt));
    const fewest = Math.min(own, ...counts);
    if (fewest === Infinity) return url;
    const best = fewest === own ? url : others[counts.indexOf(fewest)];
    this.#routes.promote(best);
    return best;
  }

  /** The response, with its body unread. `signal` withdraws the call, unless it `mayArriveLate`. */
  async open(route, path, { method = "GET", token, client, body, signal, mayArriveLate = !body }) {
    const { url, address: hostname } = partsOf(route);
    if (!hostname) throw new Error("its name was not found");
    const isSecure = url.startsWith("https:");
    const agent = isSecure ? this.#agents.https : this.#agents.http;
    const headers = { Host: new URL(url).host };
    if (token) headers.Authorization = `Bearer ${token}`;
    if (client) headers["X-Forwarded-For"] = client;
    if (body) headers["Content-Type"] = "application/json";
    return new Promise((resolve, reject) => {
      // This listener must come before the request's own, which closes the socket.
      if (!mayArriveLate) signal?.addEventListener("abort", () => withdraw(request));
      const request = (isSecure ? https : http)
        .request(`${url}/api/v1${path}`, { hostname, method, headers, agent, signal }, resolve)
        .on("error", reject)
        .end(body && JSON.stringify(body));
    });
  }

  /** One attempt. It never throws: the status is 0 if no answer came, and `detail` says why. */
  async callAt(url, path, { timeout_ms = usual_timeout_ms, ...request }) {
    const late = new AbortController();
    const timer = setTimeout(() => late.abort(), timeout_ms);
    try {
      const response = await this.open(url, path, { ...request, signal: late.signal });
      const { statusCode: status } = response;
      const body = await json(response).catch(() => undefined);
      if (isFromGateway(status, body)) return { url, status, body };
      throw new Error(`its answer, ${status}, is cut short or not a gateway's`);
    } catch (error) {
      this.demote(url);
      return {
        url,
        status: 0,
        body: { detail: late.signal.aborted ? "no answer" : error.message },
      };
    } finally {
      clearTimeout(timer);
    }
  }

  /** Asks each gateway in turn until one can answer, so it must be safe to repeat. */
  async call(path, request, attempt = (url) => this.callAt(url, path, request)) {
    let reply;
    for (const url of this.urls) {
      reply = await attempt(url);
      if (![0, 421, 503].includes(reply.status)) break;
    }
    return reply;
  }
}
