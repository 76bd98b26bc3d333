// What someone with neither a certificate nor an account can send to the bridge's socket.
import { once } from "node:events";
import { connect } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const get_endpoints = 428;
const open_secure_channel = 446;
const call = 712;
const buffer_bytes = 1 << 16;

const u32 = (...numbers) => Buffer.from(new Uint32Array(numbers).buffer);
const text = (string) => Buffer.concat([u32(string.length), Buffer.from(string)]);

function chunk(kind, ...parts) {
  const body = Buffer.concat(parts);
  return Buffer.concat([Buffer.from(kind), u32(body.length + 8), body]);
}

function request(type, ...parts) {
  const header = [Buffer.alloc(10), u32(1, 0, -1, 0), Buffer.alloc(3)];
  return Buffer.concat([Buffer.from([1, 0, type & 255, type >> 8]), ...header, ...parts]);
}

export const hello = (url) => chunk("HELF", u32(0, buffer_bytes, buffer_bytes, 0, 0), text(url));

const opening = chunk(
  "OPNF",
  u32(0),
  text("http://opcfoundation.org/UA/SecurityPolicy#None"),
  u32(-1, -1, 1, 1),
  request(open_secure_channel, u32(0, 0, 1, -1, 600_000)),
);

export const endpointsRequest = (url) => request(get_endpoints, text(url), u32(0, 0));

/** A Call whose one argument is an array that claims `length` elements, and has these bytes. */
export function callWithArray(dataType, length, bytes = Buffer.alloc(0)) {
  const array = [Buffer.from([0x80 | dataType]), u32(length), bytes];
  return request(call, u32(1), Buffer.from([0, 1, 0, 1]), u32(1), ...array);
}

async function dial(url) {
  const socket = connect({ port: Number(new URL(url).port), host: "127.0.0.1", noDelay: true });
  const closed = new Promise((resolve) => socket.on("error", () => {}).on("close", resolve));
  await once(socket, "connect");
  const answer = () =>
    Promise.race([new Promise((resolve) => socket.once("data", resolve)), closed.then(() => {})]);
  return { socket, closed, answer };
}

/** `message` gives the chunks of one request, on an unencrypted channel that is open. */
async function openChannel(url) {
  const link = await dial(url);
  link.socket.write(hello(url));
  await link.answer();
  link.socket.write(opening);
  const channel = (await link.answer()).readUInt32LE(8);
  function message(body) {
    const chunks = [];
    for (let at = 0, size = buffer_bytes - 24; at < body.length; at += size) {
      const header = u32(channel, 1, chunks.length + 2, 2);
      const kind = at + size < body.length ? "MSGC" : "MSGF";
      chunks.push(chunk(kind, header, body.subarray(at, at + size)));
    }
    return Buffer.concat(chunks);
  }
  return { ...link, message };
}

/** Whether the request was decoded, which its answer shows even if that is a refusal. */
export async function isAnswered(url, body) {
  const { socket, message, answer } = await openChannel(url);
  socket.end(message(body));
  const answered = await answer();
  socket.destroy();
  return answered?.toString("latin1", 0, 3) === "MSG";
}

async function send({ socket, closed }, pieces) {
  for (const piece of pieces) {
    socket.write(piece);
    await sleep(1);
  }
  socket.resume().end();
  await closed;
}

export const sendAtOnce = async (url, bytes) => send(await dial(url), [bytes]);

/** Gives whole numbers below its argument, the same ones for each seed. */
function generator(seed) {
  return (end) => (seed = (seed * 48_271) % 0x7fffffff) % end;
}

function damaged(bytes, below) {
  const copy = Buffer.from(bytes);
  for (let left = 1 + below(3); left > 0; --left) {
    const at = below(copy.length - 4);
    if (below(2)) copy[at] = below(256);
    else copy.writeUInt32LE([0, 7, 0x7fffffff, 0xffffffff][below(4)], at);
  }
  return copy;
}

function split(bytes, below) {
  const cuts = Array.from({ length: below(4) }, () => below(bytes.length)).sort((a, b) => a - b);
  return [0, ...cuts].map((from, index) => bytes.subarray(from, cuts[index]));
}

/** Sends a damaged handshake, or a damaged request after a sound one, in pieces. */
export async function sendDamaged(url, seed) {
  const below = generator(1 + seed * 7919);
  if (seed % 2 === 0) {
    const handshake = Buffer.concat([hello(url), opening, opening]);
    return send(await dial(url), split(damaged(handshake, below), below));
  }
  const link = await openChannel(url);
  const body = below(2) ? endpointsRequest(url) : callWithArray(23, 8, Buffer.alloc(8));
  const requests = Buffer.concat([link.message(body), opening]);
  return send(link, split(damaged(requests, below), below));
}
