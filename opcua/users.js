// Each OPC UA session logs in at the gateways as its own user, and gives its orders under that
// login. So the bridge decides nothing about roles, and the audit trail has the user's name.
import { StatusCodes } from "node-opcua";
import { log } from "./messages.js";

const check_period_ms = 1000;
const login_timeout_ms = 5000;

// A login lasts 12 hours, and a historian's session for months, so the password is kept.
const renew_after_ms = 6 * 3600 * 1000;

const refusals = {
  400: StatusCodes.BadUserAccessDenied,
  401: StatusCodes.BadUserAccessDenied,
  429: StatusCodes.BadServerTooBusy,
};

/** A gateway counts wrong passwords by address, so it is told whose, and if they logged in before. */
const loginOf = ({ name, password, address, knownClient }) => ({
  method: "POST",
  client: address,
  token: knownClient,
  body: { name, password },
  timeout_ms: login_timeout_ms,
});

/**
 * One call in a user's name. A login that is not saved may be known only to a gateway that is cut
 * off, so the user is then logged in, once, at each other gateway that refuses it.
 */
export async function callAs(user, gateways, url, path, request) {
  const logins = user.unsavedLogins; // the token, or its promise, by gateway
  const token = (await logins?.get(url)) ?? user.token;
  const reply = await gateways.callAt(url, path, { ...request, token });
  if (reply.status !== 401 || !logins) return reply;
  if (!logins.has(url)) {
    const login = gateways.callAt(url, "/session", loginOf(user));
    logins.set(
      url,
      login.then(({ body }) => body.token),
    );
  }
  const own = await logins.get(url);
  return own && own !== token ? gateways.callAt(url, path, { ...request, token: own }) : reply;
}

export class Users {
  #gateways;
  #bySession = new Map();
  #knownClients = new Map(); // by name and address

  constructor(gateways) {
    this.#gateways = gateways;
  }

  of(session) {
    return this.#bySession.get(session);
  }

  get tokens() {
    return [...this.#bySession.values()].map(({ token }) => token);
  }

  /** A status code. A client that reconnects activates its session again, and keeps its login. */
  async logIn(session, name, password) {
    const known = this.of(session);
    if (known?.name === name && known.password === password) return StatusCodes.Good;
    const address = session.channel?.remoteAddress;
    const knownClient = this.#knownClients.get(`${name} ${address}`);
    const user = { name, password, address, knownClient, queues: new Map() };
    const status = await this.#renew(user);
    if (status !== 201) return refusals[status] ?? StatusCodes.BadResourceUnavailable;
    this.logOut(session);
    this.#bySession.set(session, user);
    return StatusCodes.Good;
  }

  /** Ends each session whose login has ended, or for which `isTrusted` has become false. */
  watch({ isOpen, isTrusted, close }) {
    const check = async (session, user) => {
      if (!isOpen(session)) return this.logOut(session);
      const reason = isTrusted(session) ? await this.#checkLogin(user) : "its client is distrusted";
      if (!reason || !isOpen(session) || this.of(session) !== user) return;
      log(`ending a session of ${user.name}, because ${reason}`);
      close(session);
    };
    const checkAll = async () => {
      const complain = (error) => log(`could not check a session: ${error.message}`);
      await Promise.all([...this.#bySession].map((entry) => check(...entry).catch(complain)));
      setTimeout(checkAll, check_period_ms);
    };
    checkAll();
  }

  logOutAll() {
    return Promise.all([...this.#bySession.keys()].map((session) => this.logOut(session)));
  }

  /** While no gateway answers, a session goes on: it can then neither read nor change anything. */
  async #checkLogin(user) {
    const attempt = (url) => callAs(user, this.#gateways, url, "/session");
    const { status, body } = await this.#gateways.call("/session", {}, attempt);
    if (status === 200) user.role = body.role;
    if (status === 401) return "the account was removed, or has a new password";
    if (status === 200 && performance.now() > user.renewal_ms) await this.#renew(user);
  }

  /** A gateway that is cut off may lack a new account or password, and may still have an old one. */
  async #open(user) {
    const first = await this.#gateways.call("/session", loginOf(user));
    if (first.status !== 401) return first;
    for (const url of this.#gateways.urls.filter((other) => other !== first.url)) {
      const reply = await this.#gateways.callAt(url, "/session", loginOf(user));
      if (reply.status !== 201) continue;
      const { body } = await this.#gateways.callAt(url, "/cycles", { token: reply.body.token });
      if (body.cycles?.length > (body.unheard?.length ?? 0)) return reply;
    }
    return first;
  }

  async #renew(user) {
    const { url, status, body } = await this.#open(user);
    if (status === 201) {
      user.token = body.token;
      user.unsavedLogins = body.outcome === "saved" ? undefined : new Map([[url, body.token]]);
      user.role = body.role;
      user.knownClient = body.known_client;
      this.#knownClients.set(`${user.name} ${user.address}`, user.knownClient);
      user.renewal_ms = performance.now() + renew_after_ms;
    }
    return status;
  }

  async logOut(session) {
    const user = this.of(session);
    this.#bySession.delete(session);
    if (user?.unsavedLogins) {
      const end = async ([url, token]) =>
        this.#gateways.callAt(url, "/session", { method: "DELETE", token: await token });
      await Promise.all([...user.unsavedLogins].map(end));
    } else if (user) {
      const request = { method: "DELETE", token: user.token };
      const { url, body } = await this.#gateways.call("/session", request);
      // A gateway that is cut off cannot tell the others.
      const others =
        body.outcome === "saved" ? [] : this.#gateways.urls.filter((one) => one !== url);
      await Promise.all(others.map((other) => this.#gateways.callAt(other, "/session", request)));
    }
  }
}
