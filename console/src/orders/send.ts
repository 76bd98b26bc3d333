// One change on its way to the array. With an id and an expiry, it may be given to several
// gateways and still apply once; and a gateway that hung with it cannot apply it on waking.
import { callAt, gateways, sleep } from "../api/gateways";
import { cycle_ms, cycleNow, leadOf } from "../api/live";
import type { Schema } from "../api/types";

export type Outcome = Omit<Schema<"TurbineResult">, "reason"> & {
  reason?: Schema<"TurbineResult">["reason"] | "no_gateway" | "rejected";
  detail?: string;
};

const lifetime_cycles = 42;
const start_lead_cycles = 18;

// How long one gateway has a change to itself, before the next is asked too. A change that has a
// start cycle is answered only just before that cycle, so it gets longer.
const head_start_cycles = 15;
const timed_head_start_cycles = start_lead_cycles + 8;

/** The replicas' own verdicts. Other refusals are one gateway's word, and another may differ. */
const finalReasons: readonly Outcome["reason"][] = [
  "conflict",
  "expired",
  "out_of_range",
  "stopped_since",
];

const randomId = () =>
  Array.from(crypto.getRandomValues(new Uint8Array(8)), (byte) =>
    byte.toString(16).padStart(2, "0"),
  ).join("");

/** Without an id each gateway makes a request of its own, so no refusal speaks for another's. */
const isFinal = ({ reason }: Outcome, hasId: boolean) => hasId && finalReasons.includes(reason);

/** Where two gateways differ, the heavier outcome is the true one. */
function weight(one: Outcome, hasId: boolean): number {
  if (one.outcome === "saved") return 4;
  if (one.outcome === "refused") return isFinal(one, hasId) ? 3 : 0;
  return one.reason === "no_gateway" ? 1 : 2;
}

const weightier = (one: Outcome, other: Outcome, hasId: boolean) =>
  weight(other, hasId) > weight(one, hasId) ? other : one;

/** Whether no other gateway could say otherwise. `isAlone` means that no other has been asked. */
function isSettled(one: Outcome, isAlone: boolean, hasId: boolean): boolean {
  if (one.outcome !== "refused") return one.outcome === "saved";
  return isAlone ? one.reason !== "unheard" : isFinal(one, hasId);
}

async function ask(gateway: string, path: string, body: { turbines: readonly number[] }) {
  const forAll = (outcome: Omit<Outcome, "turbine">): Outcome[] =>
    body.turbines.map((turbine) => ({ turbine, ...outcome }));
  try {
    const response = await callAt(gateway, path, { method: "POST", body });
    const answer: Partial<Schema<"Result"> & Schema<"Problem">> = await response.json();
    const reason = response.status === 503 ? "unheard" : "rejected";
    return answer.results ?? forAll({ outcome: "refused", reason, detail: answer.detail });
  } catch {
    return forAll({ outcome: "unknown", reason: "no_gateway" });
  }
}

/** The fields that make a change apply once, and soon or never; and from one cycle, if `together`. */
export function label(turbines: readonly number[], together = false) {
  const cycle = cycleNow();
  return {
    id: randomId(),
    expires_cycle: turbines.map((turbine) => cycle + leadOf(turbine) + lifetime_cycles),
    ...(together && { start_cycle: cycle + start_lead_cycles }),
  };
}

/** The outcome at each of `turbines`, in their order. */
export async function send(
  path: string,
  turbines: readonly number[],
  fields: object,
): Promise<Outcome[]> {
  const body = { ...fields, turbines };
  const hasId = "id" in body;
  const head_start_ms =
    cycle_ms.value * ("start_cycle" in body ? timed_head_start_cycles : head_start_cycles);

  let known: Outcome[] | undefined;
  const attempts: Promise<void>[] = [];
  let settle = () => {};
  const settled = new Promise<"settled">((resolve) => (settle = () => resolve("settled")));

  for (const gateway of gateways.value) {
    const mayRefuseAlone = attempts.length === 0 && hasId && { first_attempt: true };
    const attempt = ask(gateway, path, { ...body, ...mayRefuseAlone }).then((heard) => {
      known = heard.map((one, place) => (known ? weightier(known[place]!, one, hasId) : one));
      const isAlone = attempts.length === 1;
      if (known.every((one) => isSettled(one, isAlone, hasId))) settle();
    });
    attempts.push(attempt);
    if ((await Promise.race([settled, attempt, sleep(head_start_ms)])) === "settled") break;
  }
  await Promise.race([settled, Promise.all(attempts)]);
  return known!;
}
