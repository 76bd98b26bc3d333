// The array's gateways, and calls to them. Any will do, so a call that gets no answer goes to the
// next; only the live stream decides which one comes first.
import { signal } from "@preact/signals";
import type { Got } from "./types";

const usual_patience_ms = 3000;

export const gateways = signal<readonly string[]>([location.origin]);

/** Kept for as long as the tab, and good at every gateway. */
export const token = signal(sessionStorage.getItem("token"));
token.subscribe((value) =>
  value ? sessionStorage.setItem("token", value) : sessionStorage.removeItem("token"),
);

/** A gateway said no, for the reason in `message`. */
export class Problem extends Error {
  constructor(
    readonly status: number,
    detail: string,
  ) {
    super(detail);
  }
}

export function turnToNextGateway() {
  const [first, ...others] = gateways.value;
  gateways.value = [...others, first!];
}

export async function learnGateways() {
  const told = await get<Got<"/api/v1/gateways">>("/gateways");
  const [first] = gateways.value;
  const others = told.gateways.filter((one) => !one.this && one.url !== first);
  gateways.value = [first!, ...others.map((one) => one.url)];
}

export interface Call {
  method?: "GET" | "POST" | "PATCH" | "DELETE";
  body?: object;
  patience_ms?: number;
  /** For a call that has no end of its own. */
  signal?: AbortSignal;
}

/** Rejects if the gateway does not answer, which leaves open whether it acted. */
export function callAt(gateway: string, path: string, call: Call = {}): Promise<Response> {
  return fetch(`${gateway}/api/v1${path}`, {
    method: call.method,
    body: call.body && JSON.stringify(call.body),
    headers: {
      ...(token.value && { Authorization: `Bearer ${token.value}` }),
      ...(call.body && { "Content-Type": "application/json" }),
    },
    signal: call.signal ?? AbortSignal.timeout(call.patience_ms ?? usual_patience_ms),
  });
}

async function problemOf(response: Response): Promise<Problem> {
  const { detail } = await response.json();
  return new Problem(response.status, detail.charAt(0).toUpperCase() + detail.slice(1));
}

/** For calls that are safe to repeat. One gateway may be catching up, or lack what another has. */
export async function callAny(path: string, call: Call = {}): Promise<Response> {
  let failure = new Error("No gateway answered");
  for (const gateway of gateways.value) {
    const response = await callAt(gateway, path, call).catch(() => undefined);
    if (!response) continue;
    if (response.ok) return response;
    failure = await problemOf(response);
    if (response.status !== 503 && response.status !== 404) break;
  }
  throw failure;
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

export const sleep = (duration_ms: number) => new Promise((wake) => setTimeout(wake, duration_ms));

/** A query string, without the fields that are empty. */
export function query(fields: Record<string, string | number | undefined>): string {
  const given = Object.entries(fields).filter(([, value]) => value !== undefined && value !== "");
  return `?${new URLSearchParams(given.map(([name, value]) => [name, `${value}`]))}`;
}
