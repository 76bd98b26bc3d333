// Sets up node-opcua's server so that it is encrypted only, and wires the other parts to it.
import { once } from "node:events";
import { existsSync, mkdirSync } from "node:fs";
import { hostname } from "node:os";
import { join } from "node:path";
import { setImmediate as nextTurn } from "node:timers/promises";
import { format } from "node:util";
import {
  AttributeIds,
  DataType,
  getFullyQualifiedDomainName,
  MessageSecurityMode,
  OPCUACertificateManager,
  OPCUAServer,
  SecurityPolicy,
  setWarningLogger,
  StatusCodes,
  UserNameIdentityToken,
  UserTokenType,
  VariableIds,
  Variant,
} from "node-opcua";
import { Farm } from "./address-space.js";
import { confineConnections, confineItem } from "./connections.js";
import "./current-keys.js";
import { Gateways } from "./gateways.js";
import { applicationUri, ownAddresses, untilMachineHas } from "./identity.js";
import { InputError, log } from "./messages.js";
import { Orders } from "./orders.js";
import { leastNeeded } from "./session-room.js";
import "./steady-keys.js";
import { signalFollower } from "./signals.js";
import { LiveStream } from "./stream.js";
import { Users } from "./users.js";

const most_sessions = 50;
const most_logging_in = 10; // beside those; who wants a session is known only once it exists

const names_period_ms = 500;
const items_per_turn = 200;
const certificate_days = 3650;

/** Keeps the bridge's own key, and asks the trust list about clients. */
class Certificates extends OPCUACertificateManager {
  constructor(state, trust) {
    super({ rootFolder: join(state, "pki"), disableFileWatchers: true });
    this.trust = trust;
  }

  async checkCertificate(chain) {
    const bytes = Array.isArray(chain) ? chain[0] : chain;
    try {
      const verdict = this.trust.check(bytes);
      if (verdict === "trusted") return StatusCodes.Good;
      if (verdict === "expired") return StatusCodes.BadCertificateTimeInvalid;
      this.trust.noteRefusal(bytes);
    } catch (error) {
      log(`refused a client: ${error.message}`);
    }
    return StatusCodes.BadSecurityChecksFailed;
  }
}

/** A user is a name and a password that the gateways know. The stack would also take others. */
class BridgeServer extends OPCUAServer {
  #refusals = new WeakMap(); // by session; the stack's user manager can only say yes or no
  #certificates = new WeakMap(); // by session, which has no channel while it reconnects
  #users;
  #trust;
  #askedUrl; // while a GetEndpoints is answered

  constructor(settings, users, trust) {
    super(serverOptions(settings, trust));
    this.#users = users;
    this.#trust = trust;
  }

  /** A session's own `status` will not do: a login that ends late makes a closed one active. */
  isOpen(session) {
    return this.engine.getSessions().includes(session);
  }

  isTrusted(session) {
    return this.trusts(this.#certificates.get(session));
  }

  trusts(certificate) {
    try {
      return this.#trust.check(certificate) === "trusted";
    } catch {
      return false; // it has no certificate, or the file has just gone
    }
  }

  /** A client may know the bridge by any name or address, and expects to find that one listed. */
  findMatchingEndpoints(url) {
    const value = url || this.#askedUrl;
    const all = super.findMatchingEndpoints(null);
    if (!value?.startsWith("opc.tcp://")) return all;
    return all.map((endpoint) => Object.create(endpoint, { endpointUrl: { value } }));
  }

  _on_GetEndpointsRequest(message, channel) {
    this.#askedUrl = message.request.endpointUrl;
    try {
      super._on_GetEndpointsRequest(message, channel);
    } finally {
      this.#askedUrl = undefined;
    }
  }

  /** The stack's aliases for registered nodes work only in some services. The plain ids do in all. */
  createSession(options) {
    return Object.assign(super.createSession(options), { registerNode: (nodeId) => nodeId });
  }

  /** Ends a session if `newcomer`, which has just logged in, is one too many. */
  #makeRoomFor(newcomer) {
    const held = this.engine.getSessions().flatMap((session) => {
      const user = this.#users.of(session);
      if (!user) return [];
      const { name, role } = user;
      const quiet_ms = session === newcomer ? -Infinity : session.clientLastContactTime;
      return [{ session, name, role, quiet_ms, isConnected: !session.aborted }];
    });
    if (held.length <= most_sessions) return StatusCodes.Good;
    const { session, name } = leastNeeded(held);
    if (session === newcomer) {
      this.#users.logOut(session);
      return StatusCodes.BadTooManySessions;
    }
    log(`ending a session of ${name}, because all ${most_sessions} are taken`);
    this.engine.closeSession(session.authenticationToken, true, "Forcing");
    return StatusCodes.Good;
  }

  async createDefaultCertificate() {
    if (existsSync(this.certificateFile)) return;
    await this.serverCertificateManager.createSelfSignedCertificate({
      outputFile: this.certificateFile,
      subject: `/CN=Tidal on ${hostname()}/O=Tidal`,
      applicationUri: this.serverInfo.applicationUri,
      dns: [...new Set([hostname(), getFullyQualifiedDomainName(), "localhost"])],
      ip: ownAddresses(),
      startDate: new Date(),
      validity: certificate_days,
    });
  }

  async initialize() {
    await super.initialize();
    this.userManager.isValidUser = async (session, name, password) => {
      let status = await this.#users.logIn(session, name, password);
      if (!this.isOpen(session)) status = StatusCodes.BadSessionClosed;
      if (status.isGood()) status = this.#makeRoomFor(session);
      this.#refusals.set(session, status);
      return status.isGood();
    };
    for (const description of this.endpoints.flatMap((one) => one.endpointDescriptions())) {
      description.userIdentityTokens = description.userIdentityTokens.filter(
        ({ tokenType }) => tokenType === UserTokenType.UserName,
      );
    }
  }

  isUserAuthorized(channel, session, identity, done) {
    if (!(identity instanceof UserNameIdentityToken)) {
      return done(null, false, StatusCodes.BadIdentityTokenRejected);
    }
    // The channel may have been opened before its certificate was distrusted.
    this.#certificates.set(session, channel.clientCertificate);
    if (!this.isTrusted(session)) return done(null, false, StatusCodes.BadSecurityChecksFailed);
    super.isUserAuthorized(channel, session, identity, (error, isAuthorized, status) =>
      done(error, isAuthorized, status ?? this.#refusals.get(session)),
    );
  }
}

/**
 * Left to itself, the stack would poll each item at its sampling interval, though the farm's values
 * announce their changes. And it would start thousands of items without reading the stream meanwhile.
 */
function itemStarter() {
  let count = 0;
  let turn;
  return (_, item) => {
    const { nodeId, attributeId } = item.itemToMonitor;
    if (nodeId.namespace > 1 && attributeId === AttributeIds.Value) item._exceptionBased = true;
    confineItem(item);
    if (count++ % items_per_turn === 0) turn = Promise.resolve(turn).then(nextTurn);
    return turn;
  };
}

/** The stack's warnings that have no number are for its developers, and W27 is for other policies. */
function logWarning(_, ...words) {
  const text = format(...words);
  if (/NODE-OPCUA-W(?!27)/.test(text)) log(text.replace(/\s+/g, " "));
}

function serverOptions({ state, listen, port }, trust) {
  const certificates = new Certificates(state, trust);
  return {
    host: listen,
    hostname: listen === "0.0.0.0" ? hostname() : listen,
    port,
    allowAnonymous: false,
    securityModes: [MessageSecurityMode.SignAndEncrypt],
    securityPolicies: [
      SecurityPolicy.Basic256Sha256,
      SecurityPolicy.Aes128_Sha256_RsaOaep,
      SecurityPolicy.Aes256_Sha256_RsaPss,
    ],
    serverCertificateManager: certificates,
    userCertificateManager: certificates,
    serverInfo: {
      applicationName: "Tidal",
      applicationUri: applicationUri(join(state, "pki/own/certs/certificate.pem")),
      productUri: "urn:tidal",
    },
    buildInfo: { productName: "Tidal", manufacturerName: "Tidal" },
    onCreateMonitoredItem: itemStarter(),
    maxConnectionsPerEndpoint: 2 * most_sessions,
    serverCapabilities: { maxSessions: most_sessions + most_logging_in },
  };
}

async function checkToken(gateways, token) {
  // A gateway that is cut off may lack a new token.
  const ask = (url) => gateways.callAt(url, "/session", { token });
  const replies = await Promise.all(gateways.urls.map(ask));
  const replyWith = (status) => replies.find((reply) => reply.status === status);
  const { status, body } = replyWith(200) ?? replyWith(401) ?? replies[0];
  if (status === 401) {
    throw new InputError(
      "the gateways refuse the bridge's token; make one with `tidal token add opcua --role viewer`",
    );
  }
  if (status !== 200) log(`waiting for a gateway: ${body.detail}`);
  if (!body.expires_utc_ms) return;
  log(`the bridge's token lasts until ${new Date(body.expires_utc_ms).toISOString()}`);
}

/** Turbines may be added or renamed while the bridge runs. An earlier build has no names. */
async function learnTurbines(farm, count, ask) {
  const { status, body } = await ask("/names");
  if (status !== 200 && status !== 404) return;
  if (status === 200) farm.rename(body.turbines);
  for (; farm.turbineCount < count; await nextTurn()) {
    farm.addTurbine(body.turbines?.[farm.turbineCount]);
  }
}

/** Resolves once the farm has all its turbines and their values. */
function follow(stream, farm, gateways, token) {
  let learning;
  let namesDue_ms = 0;
  stream.on("stale", () => farm.markStale());
  return new Promise((resolve) =>
    stream.on("frame", (frame, url) => {
      const count = frame.turbines.state.length;
      farm.update(frame);
      const hasAll = farm.turbineCount >= count;
      if (hasAll) resolve();
      if (learning || (hasAll && performance.now() < namesDue_ms)) return;
      namesDue_ms = performance.now() + names_period_ms;
      const ask = (path) => gateways.callAt(url, path, { token });
      learning = learnTurbines(farm, count, ask).finally(() => (learning = undefined));
    }),
  );
}

/** The stack would begin each method of a Call only when the one before has been answered. */
async function callAtOnce(engine) {
  const callInTurn = engine.call.bind(engine);
  await callInTurn(undefined, []); // the first Call of all would wait while the stack prepares
  engine.call = async (context, methods) =>
    (await Promise.all(methods.map((method) => callInTurn(context, [method])))).flat();
}

/** A client of two redundant bridges goes by this, and the stack would always say 255. */
function showServiceLevel(addressSpace, farm) {
  const get = () => new Variant({ dataType: DataType.Byte, value: farm.serviceLevel });
  addressSpace.findNode(VariableIds.Server_ServiceLevel).bindVariable({ get }, true);
}

export async function serve(settings, trust) {
  const { token, state, period_ms } = settings;
  mkdirSync(state, { recursive: true, mode: 0o700 });
  const gateways = new Gateways(settings);
  await gateways.ready;
  await checkToken(gateways, token);
  await untilMachineHas(settings.listen);

  setWarningLogger(logWarning);
  const users = new Users(gateways);
  const server = new BridgeServer(settings, users, trust);
  await server.initialize();

  const stream = new LiveStream(gateways, token);
  stream.run();
  const [frame, url] = await once(stream, "frame");
  const orders = new Orders(gateways, token, () => users.tokens);
  await orders.learnStops(url);
  stream.on("frame", (_, url) => orders.learnStops(url));
  stream.on("refused", (url) => users.tokens.length > 0 && orders.learnStops(url));
  const give = (session, order) => orders.give(users.of(session), order);
  const farm = new Farm(server.engine.addressSpace, frame, { period_ms, give });
  showServiceLevel(server.engine.addressSpace, farm);
  server.engine.write = ({ session }, writes) =>
    Promise.all(writes.map((write) => farm.write(session, write)));
  const read = server.engine.read.bind(server.engine);
  server.engine.read = (...request) => stream.catchUp().then(() => read(...request));
  await callAtOnce(server.engine);
  await follow(stream, farm, gateways, token);
  const fetchSignals = (url) => gateways.callAt(url, "/signals", { token });
  stream.on("frame", signalFollower(farm.signals, period_ms, fetchSignals));

  confineConnections(server);
  await server.start().catch((error) => {
    const address = `${settings.listen}:${settings.port}`;
    throw new InputError(`cannot listen on ${address} (${error.message}); see --listen and --port`);
  });
  users.watch({
    isOpen: (session) => server.isOpen(session),
    isTrusted: (session) => server.isTrusted(session),
    close: (session) => server.engine.closeSession(session.authenticationToken, true, "Forcing"),
  });
  console.log(`Serving ${farm.turbineCount} turbines at ${server.getEndpointUrl()}`);
  console.log(`Clients must trust ${server.certificateFile}`);

  await new Promise((resolve) => process.on("SIGINT", resolve).on("SIGTERM", resolve));
  await server.shutdown(0);
  await users.logOutAll();
  process.exit(0);
}
