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

/** Where two gateways differ, the heavier outcome is the true one. */
function weight({ outcome, reason }: Outcome): number {
  if (outcome === "saved") return 4;
  if (outcome === "refused") return finalReasons.includes(reason) ? 3 : 0;
  return reason === "no_gateway" ? 1 : 2;
}

const weightier = (one: Outcome, other: Outcome) => (weight(other) > weight(one) ? other : one);

/** Whether no other gateway could say otherwise. `isAlone` means that no other has been asked. */
function isSettled({ outcome, reason }: Outcome, isAlone: boolean): boolean {
  if (outcome !== "refused") return outcome === "saved";
  return isAlone ? reason !== "unheard" : finalReasons.includes(reason);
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
  const head_start_ms =
    cycle_ms.value * ("start_cycle" in body ? timed_head_start_cycles : head_start_cycles);

  let known: Outcome[] | undefined;
  const attempts: Promise<void>[] = [];
  let settle = () => {};
  const settled = new Promise<"settled">((resolve) => (settle = () => resolve("settled")));

  for (const gateway of gateways.value) {
    const mayRefuseAlone = attempts.length === 0 && "id" in body && { first_attempt: true };
    const attempt = ask(gateway, path, { ...body, ...mayRefuseAlone }).then((heard) => {
      known = heard.map((one, place) => (known ? weightier(known[place]!, one) : one));
      const isAlone = attempts.length === 1;
      if (known.every((one) => isSettled(one, isAlone))) settle();
    });
    attempts.push(attempt);
    if ((await Promise.race([settled, attempt, sleep(head_start_ms)])) === "settled") break;
  }
  await Promise.race([settled, Promise.all(attempts)]);
  return known!;
}
