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

export class Users {
  #gateways;
  #bySession = new Map();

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
    const user = { name, password, queues: new Map() };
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
    const { status, body } = await this.#gateways.call("/session", { token: user.token });
    if (status === 200) user.role = body.role;
    if (status === 401) return "the account was removed, or has a new password";
    if (status === 200 && performance.now() > user.renewal_ms) await this.#renew(user);
  }

  async #renew(user) {
    const { status, body } = await this.#gateways.call("/session", {
      method: "POST",
      body: { name: user.name, password: user.password },
      timeout_ms: login_timeout_ms,
    });
    if (status === 201) {
      user.token = body.token;
      user.role = body.role;
      user.renewal_ms = performance.now() + renew_after_ms;
    }
    return status;
  }

  async logOut(session) {
    const user = this.of(session);
    this.#bySession.delete(session);
    if (user) await this.#gateways.call("/session", { method: "DELETE", token: user.token });
  }
}
