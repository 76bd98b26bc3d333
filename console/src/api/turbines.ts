// The stream's columns as turbines, and what is abnormal about each.
import { computed } from "@preact/signals";
import type { Severity } from "../parts/Mark";
import { frame, turbineCount, type Frame } from "./live";
import type { Schema } from "./types";

export const rated_power_w = 500_000;

type Columns = Frame["turbines"];

/** A field that is not current is missing. */
export type Turbine = { [Name in keyof Columns]?: NonNullable<Columns[Name][number]> } & {
  id: number;
  stop?: Frame["stops"][number];
  held?: boolean;
};

export const turbines = computed((): Turbine[] => {
  const all = Array.from({ length: turbineCount.value }, (_, id): Turbine => ({ id }));
  if (!frame.value) return all;
  for (const [name, column] of Object.entries(frame.value.turbines)) {
    for (const one of all) (one as Record<string, unknown>)[name] = column[one.id] ?? undefined;
  }
  for (const stop of frame.value.stops) all[stop.turbine]!.stop = stop;
  for (const id of frame.value.held) all[id]!.held = true;
  return all;
});

export const stopCauses: Record<Schema<"Stop">["cause"], string> = {
  no_majority: "two replicas were lost",
  watchdog: "no command reached the turbine",
  overspeed: "overspeed",
  bad_sensor: "a bad sensor",
};

export interface State {
  label: string;
  severity?: Severity; // none if all is well
}

export function stateOf(turbine: Turbine): State {
  const { condition, whole_replicas = 0 } = turbine;
  if (!condition) return { label: "No current data" };
  if (condition === "stale") return { label: "Not heard", severity: "unknown" };
  if (turbine.held) return { label: "Held for an engineer", severity: "high" };
  if (condition === "silent") return { label: "No samples", severity: "unknown" };
  if (turbine.stop) return { label: "Safe stop", severity: "high" };
  if (condition !== "commanded") return { label: "Not commanded", severity: "high" };
  if (whole_replicas < 3) return { label: `${whole_replicas} of 3 replicas`, severity: "medium" };
  if (!turbine.run) return { label: turbine.mode === "parked" ? "Stopped by order" : "Stopping" };
  return { label: modes[turbine.mode ?? "parked"] };
}

const modes: Record<NonNullable<Turbine["mode"]>, string> = {
  parked: "Parked",
  starting: "Starting",
  generating: "Generating",
  stopping: "Stopping",
};
