// What the test and the load share: a bridge started as a user would, and real clients of it.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import * as ua from "node-opcua";
import { namespace_uri } from "../address-space.js";
import "../node-18.js";

const timeout_ms = 60_000;
const programs =
  process.env.TIDAL_BINARY_DIR ?? fileURLToPath(new URL("../../build", import.meta.url));
const program = join(programs, "tidal");

/** The first value that is not falsy. */
export async function eventually(what, poll) {
  for (const deadline = Date.now() + timeout_ms; Date.now() < deadline; await sleep(50)) {
    const value = await poll();
    if (value) return value;
  }
  throw new Error(`timed out waiting for ${what}`);
}

export const tidal = (...words) => promisify(execFile)(program, words);

/** A command of `tidal` that runs until it is stopped, or until this process ends. */
export function start(...words) {
  const child = spawn(program, words, { stdio: ["ignore", "pipe", "pipe"] });
  const ended = once(child, "exit");
  const lines = [];
  createInterface(child.stdout).on("line", (line) => lines.push(line));
  const complaints = [];
  createInterface(child.stderr).on("line", (line) => (console.error(line), complaints.push(line)));
  process.on("exit", () => child.kill());
  return { child, lines, complaints, stop: () => (child.kill(), ended) };
}

/** The ids of that process's children whose command line has these words. */
export function childProcesses(parent, words) {
  const read = (path) => readFileSync(`/proc/${path}`, "utf8").replaceAll("\0", " ");
  return readdirSync(`/proc/${parent}/task`)
    .flatMap((thread) => read(`${parent}/task/${thread}/children`).match(/\d+/g) ?? [])
    .filter((pid) => read(`${pid}/cmdline`).includes(words))
    .map(Number);
}

/** Calls a gateway of the array in `folder`, with the site token. */
export async function http(folder, method, path, body, gateway = 0) {
  const { gateways, token } = JSON.parse(readFileSync(join(folder, "access.json")));
  const response = await fetch(`${gateways[gateway]}/api/v1${path}`, {
    method,
    body: body && JSON.stringify(body),
    headers: { Authorization: `Bearer ${token}` },
  });
  if (!response.ok) throw new Error(`${method} ${path}: ${await response.text()}`);
  return response.json();
}

async function freePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

export async function startBridge(folder, ...flags) {
  const bridge = start("opcua", "--dir", folder, "--port", `${await freePort()}`, ...flags);
  const url = await eventually("the bridge to serve", () => {
    if (bridge.child.exitCode !== null) throw new Error("the bridge has ended");
    return bridge.lines.join("\n").match(/opc\.tcp:\S+/)?.[0];
  });
  return { ...bridge, url };
}

/** A client program, whose key and certificate are made in `folder` if they are not there. */
export async function clientIn(folder, options = {}) {
  const client = ua.OPCUAClient.create({
    applicationName: "historian",
    securityMode: ua.MessageSecurityMode.SignAndEncrypt,
    securityPolicy: ua.SecurityPolicy.Basic256Sha256,
    connectionStrategy: { maxRetry: 0 },
    keepSessionAlive: true,
    clientCertificateManager: new ua.OPCUACertificateManager({
      rootFolder: folder,
      automaticallyAcceptUnknownCertificate: true,
      disableFileWatchers: true,
    }),
    ...options,
  });
  await client.clientCertificateManager.initialize();
  await client.createDefaultCertificate();
  return client;
}

export async function logIn(client, userName, password) {
  const session = await client.createSession({
    type: ua.UserTokenType.UserName,
    userName,
    password,
  });
  const namespace = (await session.readNamespaceArray()).indexOf(namespace_uri);
  return Object.assign(session, { client, id: (path) => `ns=${namespace};s=${path}` });
}

export async function childrenOf(session, nodeIds, referenceTypeId) {
  const requests = nodeIds.map((nodeId) => ({ nodeId, referenceTypeId, resultMask: 0x3f }));
  return (await ua.browseAll(session, requests)).flatMap(({ references }) => references);
}

/** Finds the variables by browsing, and calls `changed(path, dataValue)`. Gives their number. */
export async function subscribeToAll(session, interval_ms, changed) {
  const turbines = await childrenOf(session, [session.id("Turbines")], "Organizes");
  const objects = [session.id("Farm"), ...turbines.map(({ nodeId }) => nodeId)];
  const variables = (await childrenOf(session, objects, "HasComponent")).filter(
    ({ nodeClass }) => nodeClass === ua.NodeClass.Variable,
  );
  const subscription = await session.createSubscription2({
    requestedPublishingInterval: 100,
    maxNotificationsPerPublish: 0,
    publishingEnabled: true,
  });
  // A server refuses a request with more items than it advertises, and the stack splits none.
  const { maxMonitoredItemsPerCall } = await ua.readOperationLimits(session);
  for (let first = 0; first < variables.length; first += maxMonitoredItemsPerCall) {
    const some = variables.slice(first, first + maxMonitoredItemsPerCall);
    const group = await subscription.monitorItems(
      some.map(({ nodeId }) => ({ nodeId, attributeId: ua.AttributeIds.Value })),
      { samplingInterval: interval_ms, queueSize: 10 },
      ua.TimestampsToReturn.Source,
    );
    group.on("changed", (_, dataValue, index) => changed(some[index].nodeId.value, dataValue));
  }
  return variables.length;
}
