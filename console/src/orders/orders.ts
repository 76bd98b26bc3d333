// The changes made from this page, each followed from pending to applied.
import { effect, signal } from "@preact/signals";
import { frame, utc_ms } from "../api/live";
import { edits } from "../api/resource";
import { identity } from "../api/session";
import { turbines, type Turbine } from "../api/turbines";
import { send, type Outcome } from "./send";

export interface Order {
  title: string;
  path: "/setpoints" | "/restart" | "/parameters";
  turbines: readonly number[];
  fields: object;
}

export type Progress = Outcome & { applied?: boolean };

export interface Change extends Order {
  key: number;
  utc_ms: number;
  outcomes?: readonly Progress[]; // none while it is pending
}

const changes_kept = 50;
const stop_attempts = 3;

/** Newest first. */
export const changes = signal<readonly Change[]>([]);
let made = 0;

function follow(order: Order, outcomes: Promise<Outcome[]>) {
  const key = ++made;
  changes.value = [{ ...order, key, utc_ms: utc_ms.value }, ...changes.value].slice(
    0,
    changes_kept,
  );
  void outcomes.then((outcomes) => {
    changes.value = changes.value.map((one) => (one.key === key ? { ...one, outcomes } : one));
    edits.value++;
  });
}

export function place(order: Order) {
  const together = order.turbines.length > 1 && order.path !== "/restart";
  follow(order, send(order.path, order.turbines, order.fields, together));
}

/** Asks nobody and waits for nothing. Stopping twice does no harm, so it insists where it failed. */
export function stop(ids: readonly number[]) {
  const order: Order = { title: "Stop", path: "/setpoints", turbines: ids, fields: { run: false } };
  async function insist() {
    const outcomes = new Map<number, Outcome>();
    let left = ids;
    for (let attempt = 0; attempt < stop_attempts && left.length > 0; attempt++) {
      for (const one of await send(order.path, left, order.fields, false)) {
        const mayHaveStopped = outcomes.get(one.turbine)?.outcome === "unknown";
        if (one.outcome === "saved" || !mayHaveStopped) outcomes.set(one.turbine, one);
      }
      left = ids.filter((id) => outcomes.get(id)!.outcome !== "saved");
    }
    return [...outcomes.values()];
  }
  follow(order, insist());
}

/** The actuator took a command, from its start cycle on, of a unit that holds the revision. */
function isInForce(saved: Outcome, turbine: Turbine | undefined): boolean {
  const { summary } = frame.value ?? {};
  if (!summary || turbine?.condition !== "commanded") return false;
  const measured_cycle = summary.cycle - (turbine.age_ms! * 1000) / summary.cycle_us;
  return turbine.revision! >= saved.revision! && measured_cycle > saved.start_cycle!;
}

effect(() => {
  const isNewlyApplied = (one: Progress) =>
    one.outcome === "saved" && !one.applied && isInForce(one, turbines.value[one.turbine]);
  if (!changes.value.some((change) => change.outcomes?.some(isNewlyApplied))) return;
  changes.value = changes.value.map((change) => ({
    ...change,
    outcomes: change.outcomes?.map((one) =>
      isNewlyApplied(one) ? { ...one, applied: true } : one,
    ),
  }));
});

// The next operator at this desk does not inherit the last one's list.
effect(() => {
  if (!identity.value) changes.value = [];
});
