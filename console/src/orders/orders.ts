// The changes made from this page, each followed from pending to applied.
import { effect, signal } from "@preact/signals";
import { cycleOffsetOf, frame, readKnownStops, utc_ms, type Frame } from "../api/live";
import { editCount } from "../api/resource";
import { whenSessionEnds } from "../api/session";
import { turbines, type Turbine } from "../api/turbines";
import { turbinesInBrief } from "../format";
import { warn } from "../parts/Dialog";
import { label, send, sendChange, sendStop, type Outcome } from "./send";
import { groupsOf } from "./wording";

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

/** Newest first. */
export const changes = signal<readonly Change[]>([]);
let lastKey = 0;

function isInView(element: Element | null): boolean {
  if (!element) return false;
  const { left, width, top, bottom } = element.getBoundingClientRect();
  const isSeenAt = (y: number) => element.contains(document.elementFromPoint(left + width / 2, y));
  return isSeenAt(top + 2) && isSeenAt(bottom - 2);
}

/** The list of changes may be off a phone's screen, behind a dialog, or on another page. */
function warnIfUnseen(key: number, title: string, outcomes: readonly Outcome[]) {
  const [worst, ...others] = groupsOf(outcomes).filter((group) => group.severity);
  const isOwn = changes.value.some((change) => change.key === key);
  if (!worst || !isOwn || isInView(document.querySelector(`[data-change="${key}"]`))) return;
  const rest = others.flatMap((group) => group.turbines).sort((a, b) => a - b);
  const more = rest.length > 0 ? `. Look also at: ${turbinesInBrief(rest)}` : "";
  warn(new Error(`${title} · ${turbinesInBrief(worst.turbines)} · ${worst.text}${more}`));
}

function follow(title: string, turbines: readonly number[], outcomes: Promise<Outcome[]>) {
  const key = ++lastKey;
  changes.value = [{ title, turbines, key, utc_ms: utc_ms.value }, ...changes.value].slice(
    0,
    changes_kept,
  );
  void outcomes.then((outcomes) => {
    changes.value = changes.value.map((one) => (one.key === key ? { ...one, outcomes } : one));
    editCount.value++;
    setTimeout(() => warnIfUnseen(key, title, outcomes)); // once it has been drawn
  });
}

export function placeOrder({ title, path, turbines, fields }: Order) {
  follow(title, turbines, sendChange(turbines, { path, fields }));
}

/** A stop needs no confirmation. */
export const stop = (ids: readonly number[]) => follow("Stop", ids, sendStop(ids));

/**
 * Every copy names the same stops, so that none can lift a later one, however late it arrives. For
 * several turbines it names the cause too, since another gateway may know of an earlier one.
 */
export function restart(stops: Frame["stops"]) {
  const idsOf = (some: Frame["stops"]) => some.map((one) => one.turbine);
  const fieldsOf = (one: Frame["stops"][number]) => ({
    stop: one.since,
    ...(stops.length > 1 && { cause: one.earlier_cause ?? one.cause }),
  });
  const keyOf = (one: Frame["stops"][number]) => JSON.stringify(fieldsOf(one));
  async function releaseEach() {
    const outcomes: Outcome[] = [];
    const known = await readKnownStops();
    for (const [key, fields] of new Map(stops.map((one) => [keyOf(one), fieldsOf(one)]))) {
      const ids = idsOf(stops.filter((one) => keyOf(one) === key));
      const known_stops = ids.map((id) => known[id] ?? "0:0");
      const labelled = { ...fields, known_stops, ...label(ids) };
      outcomes.push(...(await send(ids, { path: "/restart", fields: labelled })));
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
