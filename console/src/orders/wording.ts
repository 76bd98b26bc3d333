// Values and outcomes in an operator's words.
import type { Schema } from "../api/gateways";
import { withNames } from "../api/names";
import {
  exportMegawatts,
  kilowatts,
  megawattsPerMinute,
  number,
  radiansPerSecond,
} from "../format";
import type { Severity } from "../parts/Panel";
import type { Progress } from "./orders";

const reasons: Record<NonNullable<Progress["reason"]>, string> = {
  conflict: "someone else changed this value first",
  out_of_range: "the value is outside what the turbine takes",
  expiry_too_far: "this page's count of cycles was off; try again",
  start_too_far: "this page's count of cycles was off; try again",
  busy: "too many requests are waiting; try again",
  unheard: "the gateway has no reports from the turbine",
  no_majority: "its controllers are not deciding cycles",
  not_stopped: "no safe stop is latched",
  other_cause: "no safe stop with that cause is latched",
  other_stop: "it has stopped again since; look at the new stop first",
  stopped_since: "it has been ordered to stop since; look at it again first",
  retired: "it has been retired",
  locked: "it is locked for maintenance",
  not_locked: "it has no such lock",
  too_many_locks: "it has as many locks as it can hold",
  unwitnessed: "applied, but no gateway has it on disk",
  not_allowed: "this gateway may have missed a revocation, so it raises no limit",
  expired: "it was not decided in time; try again",
  one_disk: "decided, but only one disk is known to hold it",
  disk_failed: "decided, but a controller's disk could not save it",
  forgotten: "its controllers can no longer tell what became of it",
  no_answer: "its controllers did not answer in time",
  key_unchecked: "the gateway could not tell whether it was a repeat",
  other_law: "it runs a control law that does not take these parameters",
  no_gateway: "no gateway answered",
  rejected: "the gateway rejected the request",
};

export function describeValues(values: Schema<"Values">): string {
  const { power_limit_w, speed_limit_urad_s, run, parameters = {} } = values;
  return [
    run !== undefined && (run ? "run" : "stop"),
    power_limit_w !== undefined &&
      `${[...new Set([power_limit_w].flat())].map((one) => kilowatts(one)).join(" or ")} kW`,
    speed_limit_urad_s !== undefined && `${radiansPerSecond(speed_limit_urad_s)} rad/s`,
    ...Object.entries(parameters).map(([name, value]) => `${name} ${number(value)}`),
  ]
    .filter(Boolean)
    .join(", ");
}

/** What a revision of a turbine's setpoints did. A lock's stop is part of the lock. */
export function describeRevision(event: Schema<"Event">): string {
  const { changed = [], export_share_w } = event;
  const has = (...names: typeof changed) => names.some((name) => changed.includes(name));
  const isOrdered = has("power_limit_w", "speed_limit_urad_s") || (has("run") && !has("lock"));
  const share = export_share_w === undefined ? "lifted" : `share ${kilowatts(export_share_w)} kW`;
  return [
    has("lock") && "Locked for maintenance",
    has("unlock") && "Lock removed",
    has("parameters") && "Parameters changed",
    has("export_limit") && `Export limit: ${share}`,
    (isOrdered || changed.length === 0) && `Setpoints: ${describeValues(event)}`,
  ]
    .filter(Boolean)
    .join("; ");
}

export interface ExportValues {
  export_limit_w: number | null;
  ramp_w_s: number;
}

export function describeExportOrder({ export_limit_w, ramp_w_s }: ExportValues): string {
  const limit = export_limit_w === null ? "off" : `${exportMegawatts(export_limit_w)} MW`;
  return `${limit}, ramp ${megawattsPerMinute(ramp_w_s)} MW/min`;
}

export interface Verdict {
  text: string;
  severity?: Severity;
}

export function verdictOn(one: Progress): Verdict {
  if (one.outcome === "saved") {
    const cycle = `cycle ${number(one.start_cycle)}${one.late ? ", later than named" : ""}`;
    return { text: one.applied ? `Applied from ${cycle}` : `Saved for ${cycle}` };
  }
  const why = withNames(one.detail ?? reasons[one.reason ?? "no_answer"]);
  if (one.outcome === "unknown") {
    const doubt = one.reason === "unwitnessed" ? "" : ". It may have been applied";
    return { text: `Unknown: ${why}${doubt}`, severity: "unknown" };
  }
  if (one.reason !== "conflict") return { text: `Refused: ${why}`, severity: "medium" };
  const link = one.detail === undefined ? ", to" : ". It now has";
  const now = one.current ? `${link} ${describeValues(one.current)}` : "";
  return { text: `Conflict: ${why}${now}. Yours was not applied`, severity: "medium" };
}

export interface Group extends Verdict {
  turbines: number[];
}

/** Turbines with the same outcome, the failures first. */
export function groupsOf(outcomes: readonly Progress[]): Group[] {
  const groups = new Map<string, Group>();
  for (const one of outcomes) {
    const verdict = verdictOn(one);
    if (!groups.has(verdict.text)) groups.set(verdict.text, { ...verdict, turbines: [] });
    groups.get(verdict.text)!.turbines.push(one.turbine);
  }
  return [...groups.values()].sort((a, b) => Number(!a.severity) - Number(!b.severity));
}
