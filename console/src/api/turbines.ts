// A frame holds one column for each field. This turns the columns into turbines, and says how each
// turbine's state is shown.
import { computed } from "@preact/signals";
import { words } from "../format";
import type { Severity } from "../parts/Panel";
import type { Schema } from "./gateways";
import { frame, newest, turbineCount, type Frame } from "./live";

/** They cover every turbine's. Zeros until the first frame. */
const widestRatings = computed(
  (): Schema<"Ratings"> =>
    newest.value?.frame.summary.ratings ?? { power_w: 0, speed_urad_s: 0, lowest_speed_urad_s: 0 },
);

export const types = computed(() => newest.value?.frame.summary.types ?? []);

export const typeOf = (id: number) =>
  types.value.find((type) => type.turbines.some(({ first, last }) => first <= id && id <= last));

export const ratingsOf = (id: number) => typeOf(id)?.ratings ?? widestRatings.value;

/** The limits that each of these turbines takes. */
export function commonRatings(chosen: readonly Turbine[]): Schema<"Ratings"> {
  const all = [...new Set(chosen.map((one) => ratingsOf(one.id)))];
  if (all.length === 0) return widestRatings.value;
  return {
    power_w: Math.min(...all.map((rated) => rated.power_w)),
    speed_urad_s: Math.min(...all.map((rated) => rated.speed_urad_s)),
    lowest_speed_urad_s: Math.max(...all.map((rated) => rated.lowest_speed_urad_s)),
  };
}

type Columns = Frame["turbines"];

/** A field that is not current is missing. */
export type Turbine = { [Name in keyof Columns]?: NonNullable<Required<Columns>[Name][number]> } & {
  id: number;
  stop?: Frame["stops"][number];
  locked?: boolean;
};

export const turbines = computed((): Turbine[] => {
  const all = Array.from({ length: turbineCount.value }, (_, id): Turbine => ({ id }));
  if (!frame.value) return all;
  for (const [name, column] of Object.entries(frame.value.turbines)) {
    for (const one of all) (one as Record<string, unknown>)[name] = column[one.id] ?? undefined;
  }
  for (const stop of frame.value.stops) all[stop.turbine]!.stop = stop;
  for (const id of frame.value.locked ?? []) all[id]!.locked = true;
  return all;
});

export const stopCauses: Record<Schema<"Stop">["cause"], string> = {
  no_majority: "two replicas were lost",
  watchdog: "no command reached the turbine",
  overspeed: "overspeed",
  bad_sensor: "a bad sensor",
  faulty_law: "a faulty control law",
  turbine_fault: "a fault that the turbine reports",
  untested: "it had no proof test of its sensors",
  unproven: "a power cut or crash may have hidden a stop",
};

export interface State {
  label: string;
  severity?: Severity; // none if all is well
}

/** The gateway decides a turbine's state. This only says how each looks. */
const states: Record<Schema<"TurbineState">, State> = {
  unheard: { label: "Not heard", severity: "unknown" },
  no_samples: { label: "No samples", severity: "unknown" },
  held: { label: "Cold start blocked", severity: "high" },
  safe_stop: { label: "Safe stop", severity: "high" },
  riding_through: { label: "Riding through", severity: "medium" },
  not_commanded: { label: "Not commanded", severity: "high" },
  switched_off: { label: "Switched off", severity: "low" },
  parked: { label: "Parked" },
  starting: { label: "Starting" },
  generating: { label: "Generating" },
  stopping: { label: "Stopping" },
  awaiting_locks: { label: "Awaiting locks", severity: "medium" },
  retired: { label: "Retired" },
};

export function stateOf({ state, locked, whole_replicas = 0 }: Turbine): State {
  if (!state) return { label: "No current data" };
  // A page that has moved to a newer gateway may receive a state that it does not know.
  const { label, severity } = states[state] ?? { label: words(state), severity: "unknown" };
  const doing = !locked ? label : state === "switched_off" ? "Locked" : `${label}, locked`;
  const isMild = state !== "retired" && (!severity || severity === "low");
  if (whole_replicas === 3 || !isMild) return { label: doing, severity };
  return { label: `${doing}, ${whole_replicas} of 3 replicas`, severity: "medium" };
}
