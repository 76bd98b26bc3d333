// Keeps what one connection sends from harming the others. Anyone can connect, and the stack decodes
// a whole message, on the bridge's one thread, before it asks who sent it. It also lets errors in
// its input escape, at once or from a later callback, which would end the process.
import { format } from "node:util";
import {
  DataValue,
  MessageSecurityMode,
  setErrorLogger,
  StatusCode,
  StatusCodes,
  Variant,
} from "node-opcua";
import { log } from "./messages.js";

// For all that a connection sends until it has proved a trusted certificate. That leaves room for
// a chain of certificates, or for listing the endpoints many times.
const stranger_bytes = 16 * 1024;

// For each request after that. To monitor all of 400 turbines in one request takes a third of it.
const request_bytes = 1024 * 1024;

// No variable or argument here is an array, and an array of nulls takes no bytes, however long.
const longest_array = 32;

const complaint_period_ms = 1000;
let nextComplaint_ms = 0;

/** A stranger must not be able to fill the log. */
function complain(message) {
  if (performance.now() < nextComplaint_ms) return;
  nextComplaint_ms = performance.now() + complaint_period_ms;
  log(message);
}

const addressOf = ({ remoteAddress, remotePort }) => `${remoteAddress}:${remotePort}`;

/** Closes the socket if it sends more than `connection.bytesLeft`, or if a listener throws. */
function guard(socket, connection) {
  const address = addressOf(socket);
  const emit = socket.emit.bind(socket);
  socket.emit = (event, ...values) => {
    try {
      if (event === "data" && (connection.bytesLeft -= values[0].length) < 0) {
        const most = connection.isTrusted ? request_bytes : stranger_bytes;
        throw new Error(`it sent more than ${most} bytes`);
      }
      return emit(event, ...values);
    } catch (error) {
      complain(`closed the connection from ${address}: ${error.message}`);
      socket.destroy();
      return true;
    }
  };
}

/**
 * The stack throws on some filters and index ranges, while it tells a variable's listeners of a
 * change. That would keep the change from other clients, and the rest of the frame from everyone.
 */
export function confineItem(item) {
  const record = item.recordValue.bind(item);
  const attempt = (...change) => {
    try {
      return record(...change);
    } catch (error) {
      complain(`a client's item for ${item.itemToMonitor?.nodeId} failed: ${error.message}`);
      return undefined;
    }
  };
  const failure = () => new DataValue({ statusCode: StatusCodes.BadInternalError });
  item.recordValue = (...change) => attempt(...change) ?? attempt(failure(), true) ?? false;

  // The stack's own throws on any status but a plain Good, so it is left only to count.
  const countOverflow = item._setOverflowBit.bind(item);
  item._setOverflowBit = ({ value }) => {
    countOverflow({});
    if (!value) return;
    value.statusCode = StatusCode.makeStatusCode(value.statusCode, "Overflow | InfoTypeDataValue");
  };
}

/** Call this just before `server.start`. */
export function confineConnections(server) {
  Variant.maxArrayLength = longest_array;
  setErrorLogger((_, ...words) => complain(format(...words).slice(0, 200)));
  const connections = new Map(); // by address

  for (const endpoint of server.endpoints) {
    endpoint._server.prependListener("connection", (socket) => {
      const address = addressOf(socket);
      const connection = { bytesLeft: stranger_bytes, isTrusted: false };
      connections.set(address, connection);
      socket.on(
        "close",
        () => connections.get(address) === connection && connections.delete(address),
      );
      guard(socket, connection);
    });
  }

  // Without encryption, a client has only named a certificate, and may not have its key.
  server.on("channelSecured", (channel) => {
    const connection = connections.get(addressOf(channel));
    const isEncrypted = channel.securityMode === MessageSecurityMode.SignAndEncrypt;
    if (!connection || !isEncrypted || !server.trusts(channel.clientCertificate)) return;
    Object.assign(connection, { bytesLeft: request_bytes, isTrusted: true });
  });
  server.on("request", (_, channel) => {
    const connection = connections.get(addressOf(channel));
    if (connection?.isTrusted) connection.bytesLeft = request_bytes;
  });

  // Going on is safe: the gateways judge every order, and values turn Bad unless frames arrive.
  process.on("uncaughtException", (error) => complain(`went on after an error: ${error?.stack}`));
}
