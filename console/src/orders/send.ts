// Sends one change to the array, hedged over the gateways as in src/client. With an id and an
// expiry, the change applies at most once however many gateways receive it, and a gateway that
// hangs cannot apply it much later.
import {
  callAt,
  gateways,
  randomId,
  sleep,
  untilSilent,
  type Call,
  type Schema,
} from "../api/gateways";
import { hedge, type Hedge } from "../api/hedge";
import { cycle_ms, cycleNow, cycleOffsetOf } from "../api/live";
import { endsRestraint, isSettled, moreCertain, type Outcome } from "./certainty";

export type { Outcome };

const lifetime_cycles = 42;
const start_lead_cycles = 18;

// How long to wait for one gateway before the next is asked too. A change that has a
// start cycle is answered only just before that cycle, so it gets longer.
const hedge_delay_cycles = 15;
const timed_hedge_delay_cycles = start_lead_cycles + 8;

const most_reissues = 2;
const restraint_rounds = 3;
const longest_way_ms = 2000; // of a lock's first copies

/** For a lock, a gateway waits for the unit, and then for the turbine's feedback and its own disk. */
export const lock_timeout_ms = 10_000;

async function ask(gateway: string, path: string, turbines: readonly number[], call: Call) {
  const forAll = (outcome: Omit<Outcome, "turbine">): Outcome[] =>
    turbines.map((turbine) => ({ turbine, ...outcome }));
  try {
    const response = await callAt(gateway, path, { method: "POST", ...call });
    const { status } = response;
    const answer: Partial<Schema<"Result"> & Schema<"Problem">> = await response.json();
    const { results, record, slow_disk, detail } = answer;
    if (results) return results.map((one): Outcome => ({ ...one, record, slow_disk }));
    if (status === 400) return forAll({ outcome: "refused", reason: "rejected", detail });
    const isRefusal = status === 503 || (status > 400 && status < 500);
    return forAll({ outcome: isRefusal ? "refused" : "unknown", reason: "unheard", detail });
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

interface Round extends Partial<Pick<Hedge, "patience">> {
  path: string;
  fields: object;
  timeout_ms?: number;
}

/** The outcome at each of `turbines`, in their order. */
export async function send(
  turbines: readonly number[],
  { path, fields, timeout_ms, patience }: Round,
  settles = isSettled,
): Promise<Outcome[]> {
  const hasId = "id" in fields;
  const delay_cycles = "start_cycle" in fields ? timed_hedge_delay_cycles : hedge_delay_cycles;
  let known: Outcome[] | undefined;
  let attempts = 0;
  await hedge(gateways.value, {
    async attempt(gateway) {
      const isFirst = ++attempts === 1;
      const body = { ...fields, turbines, ...(hasId && isFirst && { first_attempt: true }) };
      const outcomes = await ask(gateway, path, turbines, { body, timeout_ms });
      known = outcomes.map((one, index) => (known ? moreCertain(known[index]!, one, hasId) : one));
      return known.every((one) => settles(one, attempts === 1, hasId));
    },
    patience: patience ?? (() => sleep(cycle_ms.value * delay_cycles)),
  });
  return known!;
}

/**
 * A change that has expired never applies. So where a gateway's disk has used up its time, it is
 * given again. An order to run is not, as it could then lift a stop that came meanwhile.
 */
export async function sendChange(
  turbines: readonly number[],
  { path, fields }: Round,
  reissues = most_reissues,
): Promise<Outcome[]> {
  const labelled = { ...fields, ...label(turbines, turbines.length > 1) };
  const outcomes = await send(turbines, { path, fields: labelled });
  const wasHeldUp =
    outcomes.some((one) => one.slow_disk) &&
    outcomes.every((one) => one.outcome === "refused" && one.reason === "expired");
  if (!wasHeldUp || reissues === 0 || "run" in fields) return outcomes;
  return sendChange(turbines, { path, fields }, reissues - 1);
}

/**
 * To stop or lock twice does no harm, so every gateway is tried, and again where that failed. The
 * `first` round expires, so that a copy which is held up cannot undo what follows the answer. On a
 * slow link it expires on its way, and then a late stop is better than none.
 */
async function restrain(turbines: readonly number[], first: Round, later: Round) {
  const outcomes = new Map<number, Outcome>();
  let left = turbines;
  for (let round = 0; round < restraint_rounds && left.length > 0; round++) {
    for (const one of await send(left, round === 0 ? first : later, endsRestraint)) {
      const mayHaveStopped = outcomes.get(one.turbine)?.outcome === "unknown";
      const isApplied = one.outcome === "saved" || one.reason === "unwitnessed";
      if (isApplied || !mayHaveStopped) outcomes.set(one.turbine, one);
    }
    left = turbines.filter((id) => {
      const one = outcomes.get(id)!;
      return !endsRestraint(one) && one.reason !== "rejected"; // by every gateway
    });
  }
  return [...outcomes.values()];
}

export function sendStop(turbines: readonly number[]) {
  const stop = { path: "/setpoints", fields: { run: false } };
  return restrain(turbines, { ...stop, fields: { run: false, ...label(turbines) } }, stop);
}

export async function sendLock(turbine: number, reason: string) {
  const fields = { reason };
  const lock = { path: "/lock", fields, timeout_ms: lock_timeout_ms, patience: untilSilent };
  const last = cycleNow() + cycleOffsetOf(turbine) + Math.floor(longest_way_ms / cycle_ms.value);
  const first = { ...lock, path: `/lock?unless_hung=1&last_cycle=${last}` };
  return (await restrain([turbine], first, lock))[0]!;
}
