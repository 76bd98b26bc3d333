// Sends one change to the array, hedged over the gateways as in src/client. With an id and an
// expiry, the change applies at most once however many gateways receive it, and a gateway that
// hangs cannot apply it much later.
import { callAt, gateways, randomId, sleep, type Schema } from "../api/gateways";
import { cycle_ms, cycleNow, cycleOffsetOf } from "../api/live";
import { isSettled, moreCertain, type Outcome } from "./certainty";

export type { Outcome };

const lifetime_cycles = 42;
const start_lead_cycles = 18;

// How long to wait for one gateway before the next is asked too. A change that has a
// start cycle is answered only just before that cycle, so it gets longer.
const hedge_delay_cycles = 15;
const timed_hedge_delay_cycles = start_lead_cycles + 8;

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

/**
 * Fields that make a change apply at most once, and soon or never. If `together`, also at one
 * cycle.
 */
export function label(turbines: readonly number[], together = false) {
  const cycle = cycleNow();
  return {
    id: randomId(),
    expires_cycle: turbines.map((turbine) => cycle + cycleOffsetOf(turbine) + lifetime_cycles),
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
  const hedge_delay_ms =
    cycle_ms.value * ("start_cycle" in body ? timed_hedge_delay_cycles : hedge_delay_cycles);

  let known: Outcome[] | undefined;
  const attempts: Promise<void>[] = [];
  let settle = () => {};
  const settled = new Promise<"settled">((resolve) => (settle = () => resolve("settled")));

  for (const gateway of gateways.value) {
    const forAttempt = hasId && attempts.length === 0 && { first_attempt: true };
    const attempt = ask(gateway, path, { ...body, ...forAttempt }).then((outcomes) => {
      known = outcomes.map((one, index) => (known ? moreCertain(known[index]!, one, hasId) : one));
      const isOnlyAttempt = attempts.length === 1;
      if (known.every((one) => isSettled(one, isOnlyAttempt, hasId))) settle();
    });
    attempts.push(attempt);
    if ((await Promise.race([settled, attempt, sleep(hedge_delay_ms)])) === "settled") break;
  }
  await Promise.race([settled, Promise.all(attempts)]);
  return known!;
}
