// The array's gateways, and calls to them. Every gateway can answer every call, so a call that gets
// no answer goes to the next one. Only the live stream changes which gateway is asked first.
import { signal } from "@preact/signals";
import { hedge } from "./hedge";
import type { components, paths } from "./schema";

/**
 * schema.d.ts is generated from spec/openapi.json, so these types cannot drift from the gateway's.
 */
export type Schema<Name extends keyof components["schemas"]> = components["schemas"][Name];

/** What a GET of this path answers. */
export type GetBody<Path extends keyof paths> = paths[Path] extends {
  get: { responses: { 200: { content: { "application/json": infer Body } } } };
}
  ? Body
  : never;

const default_timeout_ms = 3000;
// A gateway may wait for 8 s until a report is on its disk.
const report_timeout_ms = 10_000;
const probe_period_ms = 300;
const probe_timeout_ms = 1000;

export const gateways = signal<readonly string[]>([location.origin]);

/** Lasts as long as the browser tab, and is valid at every gateway. */
export const token = signal(sessionStorage.getItem("token"));
token.subscribe((value) =>
  value ? sessionStorage.setItem("token", value) : sessionStorage.removeItem("token"),
);

/** A gateway refused a call, for the reason in `message`. */
export class Problem extends Error {
  constructor(
    readonly status: number,
    detail: string,
  ) {
    super(detail);
  }
}

export function failOver() {
  const [first, ...others] = gateways.value;
  gateways.value = [...others, first!];
}

export function moveTo(gateway: string) {
  if (gateways.value[0] === gateway) return;
  gateways.value = [gateway, ...gateways.value.filter((other) => other !== gateway)];
}

/** How many turbines a gateway hears. None, if it does not answer or does not know the session. */
export async function heardAt(gateway: string, token?: string): Promise<number> {
  const { cycles = [], unheard = [] } = await cyclesAt(gateway, token);
  return cycles.some(Boolean) ? cycles.length - unheard.length : 0;
}

async function cyclesAt(gateway: string, token?: string): Promise<Partial<Schema<"Cycles">>> {
  const response = await callAt(gateway, "/cycles", { token }).catch(() => undefined);
  return (await response?.json().catch(() => ({}))) ?? {};
}

/** A gateway that is cut off from units still answers. Gives one that hears more, if any does. */
export async function betterInformedThan(gateway: string): Promise<string | undefined> {
  const unheardAt = async (one: string) => {
    const { cycles, unheard = [] } = await cyclesAt(one);
    return cycles?.some(Boolean) ? unheard.length : Infinity;
  };
  const own = await unheardAt(gateway);
  const others = own === 0 ? [] : gateways.value.filter((other) => other !== gateway);
  const counts = await Promise.all(others.map(unheardAt));
  const fewest = Math.min(...counts);
  return fewest < own ? others[counts.indexOf(fewest)] : undefined;
}

export async function fetchGateways() {
  const answer = await get<GetBody<"/api/v1/gateways">>("/gateways");
  const [first] = gateways.value;
  const others = answer.gateways.filter((one) => !one.this && one.url !== first);
  gateways.value = [first!, ...others.map((one) => one.url)];
}

export interface Call {
  method?: "GET" | "POST" | "PATCH" | "DELETE";
  body?: object;
  timeout_ms?: number;
  /** In place of the page's own. */
  token?: string;
  /** Replaces the timeout, for a stream. */
  signal?: AbortSignal;
}

export const randomId = () =>
  Array.from(crypto.getRandomValues(new Uint8Array(8)), (byte) =>
    byte.toString(16).padStart(2, "0"),
  ).join("");

/**
 * Rejects if the gateway does not answer, which leaves open whether it acted. The browser may send
 * a change twice by itself, so each has a name by which the gateway knows the copy.
 */
export async function callAt(gateway: string, path: string, call: Call = {}): Promise<Response> {
  const isChange = (call.method ?? "GET") !== "GET";
  const name = isChange ? `${path.includes("?") ? "&" : "?"}call=${randomId()}` : "";
  const timeout_ms = path.startsWith("/report") ? report_timeout_ms : default_timeout_ms;
  const bearer = call.token ?? token.value;
  const response = await fetch(`${gateway}/api/v1${path}${name}`, {
    method: call.method,
    body: call.body && JSON.stringify(call.body),
    headers: {
      ...(bearer && { Authorization: `Bearer ${bearer}` }),
      ...(call.body && { "Content-Type": "application/json" }),
    },
    signal: call.signal ?? AbortSignal.timeout(call.timeout_ms ?? timeout_ms),
  });
  if (!response.ok && !(await isFromGateway(response))) {
    throw new Error(`A proxy answered ${response.status} in place of ${gateway}`);
  }
  return response;
}

/** A proxy's failure leaves open whether the gateway acted. Its refusal is as good as a gateway's. */
async function isFromGateway(response: Response): Promise<boolean> {
  const body = await response
    .clone()
    .json()
    .catch(() => undefined);
  if (response.status >= 500) return body?.from === "gateway" || Array.isArray(body?.results);
  return typeof body?.detail === "string";
}

export async function problemOf(response: Response): Promise<Problem> {
  const { detail } = await response.json();
  return new Problem(response.status, detail.charAt(0).toUpperCase() + detail.slice(1));
}

/** A slow call's silence shows nothing, so its gateway is asked something quick meanwhile. */
export async function untilSilent(gateway: string, ended: AbortSignal) {
  for (await sleep(probe_period_ms); !ended.aborted; await sleep(probe_period_ms)) {
    const probe = callAt(gateway, "/gateways", { timeout_ms: probe_timeout_ms });
    if (!(await probe.then((response) => response.text()).catch(() => ""))) return;
  }
}

/** One gateway may be catching up or lack what another has, and a proxy has rules of its own. */
const local_refusals = [403, 404, 421, 429, 503];

/** For calls that are safe to repeat. The next gateway is asked until a refusal `isFinal`. */
export async function callAny(
  path: string,
  call: Call = {},
  among = gateways.value,
  isFinal = (status: number) => !local_refusals.includes(status),
) {
  const isChange = (call.method ?? "GET") !== "GET";
  const answers: (Response | Problem)[] = [];
  let asked = 0;
  await hedge(among, {
    async attempt(gateway) {
      asked++;
      const response = await callAt(gateway, path, call).catch(() => undefined);
      if (response) answers.push(response.ok ? response : await problemOf(response));
      return !!response && (response.ok || isFinal(response.status));
    },
    // Reads are many, and begin again when the stream moves on.
    patience: isChange ? untilSilent : () => new Promise(() => {}),
  });
  const done = answers.find((answer) => answer instanceof Response);
  if (done) return done;
  // A copy that may have been taken is why a later one is refused.
  const last = answers.find(({ status }) => status === 504 || status === 500) ?? answers.at(-1);
  const mayBeDone = isChange && answers.length < asked && last?.status !== 504;
  if (!mayBeDone) throw last ?? new Error("No gateway answered");
  const who = last ? "One gateway did not answer, and another refused" : "No gateway answered";
  throw new Error(`${who}, so it is unknown whether this was done`);
}

/** For calls that are not safe to repeat, which therefore go to one gateway only. */
export async function callOnce(path: string, call: Call): Promise<Response> {
  const response = await callAt(gateways.value[0]!, path, call).catch(() => {
    throw new Error("The gateway did not answer, so it is unknown whether this was done");
  });
  if (!response.ok) throw await problemOf(response);
  return response;
}

export const get = async <Body>(path: string): Promise<Body> => (await callAny(path)).json();

/** Has the browser save the answer as a file. */
export async function download(path: string, name: string, among = gateways.value) {
  const file = await (await callAny(path, {}, among)).blob();
  const link = Object.assign(document.createElement("a"), {
    href: URL.createObjectURL(file),
    download: name,
  });
  link.click();
  URL.revokeObjectURL(link.href);
}

export const sleep = (duration_ms: number) => new Promise((wake) => setTimeout(wake, duration_ms));

/** A query string, without the fields that are empty. */
export function query(fields: Record<string, string | number | undefined>): string {
  const given = Object.entries(fields).filter(([, value]) => value !== undefined && value !== "");
  return `?${new URLSearchParams(given.map(([name, value]) => [name, `${value}`]))}`;
}
