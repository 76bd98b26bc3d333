// The changes made from this page, each followed from pending to applied.
import { effect, signal } from "@preact/signals";
import { cycleOffsetOf, frame, readKnownStops, utc_ms, type Frame } from "../api/live";
import { editCount } from "../api/resource";
import { whenSessionEnds } from "../api/session";
import { turbines, type Turbine } from "../api/turbines";
import { label, send, type Outcome } from "./send";

export interface Order {
  title: string;
  path: "/setpoints" | "/parameters";
  turbines: readonly number[];
  fields: object;
}

export type Progress = Outcome & { applied?: boolean };

export interface Change extends Pick<Order, "title" | "turbines"> {
  key: number;
  utc_ms: number;
  outcomes?: readonly Progress[]; // none while it is pending
}

const changes_kept = 50;
const stop_attempts = 3;

/** Newest first. */
export const changes = signal<readonly Change[]>([]);
let lastKey = 0;

function follow(title: string, turbines: readonly number[], outcomes: Promise<Outcome[]>) {
  const key = ++lastKey;
  changes.value = [{ title, turbines, key, utc_ms: utc_ms.value }, ...changes.value].slice(
    0,
    changes_kept,
  );
  void outcomes.then((outcomes) => {
    changes.value = changes.value.map((one) => (one.key === key ? { ...one, outcomes } : one));
    editCount.value++;
  });
}

export function placeOrder({ title, path, turbines, fields }: Order) {
  follow(
    title,
    turbines,
    send(path, turbines, { ...fields, ...label(turbines, turbines.length > 1) }),
  );
}

/** A stop needs no confirmation. Stopping twice does no harm, so it is retried where it failed. */
export function stop(ids: readonly number[]) {
  async function sendWithRetries() {
    const outcomes = new Map<number, Outcome>();
    let left = ids;
    for (let attempt = 0; attempt < stop_attempts && left.length > 0; attempt++) {
      // On a slow link a label expires on its way, and a late stop is better than none.
      const fields = { run: false, ...(attempt === 0 && label(left)) };
      for (const one of await send("/setpoints", left, fields)) {
        const mayHaveStopped = outcomes.get(one.turbine)?.outcome === "unknown";
        if (one.outcome === "saved" || !mayHaveStopped) outcomes.set(one.turbine, one);
      }
      left = ids.filter((id) => outcomes.get(id)!.outcome !== "saved");
    }
    return [...outcomes.values()];
  }
  follow("Stop", ids, sendWithRetries());
}

/** Every copy names the same stops, so that none can lift a later one, however late it arrives. */
export function restart(stops: Frame["stops"]) {
  const idsOf = (some: Frame["stops"]) => some.map((one) => one.turbine);
  async function releaseEach() {
    const outcomes: Outcome[] = [];
    const known = await readKnownStops();
    for (const since of new Set(stops.map((one) => one.since))) {
      const ids = idsOf(stops.filter((one) => one.since === since));
      const known_stops = ids.map((id) => known[id] ?? "0:0");
      outcomes.push(...(await send("/restart", ids, { stop: since, known_stops, ...label(ids) })));
    }
    return outcomes;
  }
  follow("Restart", idsOf(stops), releaseEach());
}

/** Whether the turbine has this revision, and has been seen to take commands since its start. */
function isInForce(saved: Outcome, turbine: Turbine | undefined): boolean {
  const { summary } = frame.value ?? {};
  if (!summary || turbine?.condition !== "commanded") return false;
  const measured_cycle =
    summary.cycle + cycleOffsetOf(saved.turbine) - (turbine.age_ms! * 1000) / summary.cycle_us;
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

whenSessionEnds(() => (changes.value = []));
