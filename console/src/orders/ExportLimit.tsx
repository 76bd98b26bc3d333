// The farm's export limit against its output, and the dialogs that change it.
import { callAny, gateways, type Schema } from "../api/gateways";
import { frame } from "../api/live";
import { poll_ms, useResource } from "../api/resource";
import { may } from "../api/session";
import type { Turbine } from "../api/turbines";
import { exportMegawatts, kilowatts, megawattsPerMinute, span, turbinesInBrief } from "../format";
import { ask, attempt, confirm, inform } from "../parts/Dialog";
import { Field } from "../parts/Field";
import { Mark, Panel, type Severity } from "../parts/Panel";

type Status = Schema<"ExportLimit">;

/** A gateway waits for the ledger, and then up to 300 cycles for a turbine that is silent. */
const timeout_ms = 20_000;

const limitOf = ({ state, limit_w }: Status) =>
  state === "unknown" ? "Unknown" : limit_w === null ? "Off" : `${exportMegawatts(limit_w)} MW`;

/** Any other refusal may be a proxy's. A gateway that lacks the newer order must not be asked. */
const isConflict = (status: number) => status === 409;

/** All that was confirmed is sent. No copy replaces any order but the one that was `shown`. */
function send(done: string, shown: Status, limit_w: number | null, ramp_w_s?: number) {
  const body: Schema<"ExportOrder"> = { limit_w, ramp_w_s, if_order: shown.order };
  const order = { method: "POST", body, timeout_ms } as const;
  const call = callAny("/export-limit", order, gateways.value, isConflict);
  inform("Export limit: pending…", call);
  return attempt(done, call);
}

function askForLimit(status: Status) {
  const ramp_mw_min = Number(megawattsPerMinute(status.ramp_w_s));
  const fields = (
    <>
      <Field
        label="Limit, in MW"
        name="limit"
        type="number"
        min={0}
        max={status.rated_w / 1e6}
        step="any"
      />
      <Field
        label="Ramp, in MW/min"
        name="ramp"
        type="number"
        min={0.001}
        step="any"
        defaultValue={status.state === "unknown" ? "" : `${ramp_mw_min}`}
      />
    </>
  );
  ask("Set the export limit", fields, "Next", (form) => {
    const limit_w = Math.round(Number(form.get("limit")) * 1e6);
    const ramp = Number(form.get("ramp"));
    const ramp_w_s = ramp === ramp_mw_min ? status.ramp_w_s : Math.round((ramp * 1e6) / 60);
    const To = `${exportMegawatts(limit_w)} MW`;
    confirm(`Export limit ${To}?`, { From: limitOf(status), To, Ramp: `${ramp} MW/min` }, () =>
      send(`The export limit is ${To}`, status, limit_w, ramp_w_s),
    );
  });
}

/** A gateway that does not know the limit may show a ramp that a later order has replaced. */
function confirmLift(status: Status) {
  const ramp_w_s = status.state === "unknown" ? undefined : status.ramp_w_s;
  const facts = {
    From: limitOf(status),
    To: "Off",
    Ramp: ramp_w_s === undefined ? "As before" : `${megawattsPerMinute(ramp_w_s)} MW/min`,
  };
  confirm("Lift the export limit?", facts, () =>
    send("The export limit is lifted", status, null, ramp_w_s),
  );
}

/** The most urgent thing to say. */
function remarkOn(status: Status): [string, Severity?] {
  const { state, lacking, target_w, ramp_left_ms, mean_w, silent, turbines } = status;
  if (status.exceeded) return [`Exceeded: ${exportMegawatts(mean_w!)} MW over 10 s`, "high"];
  if (status.is_unheard && 2 * silent <= turbines) {
    return ["Most turbines have lost too many replicas to tell", "medium"];
  }
  if (state === "unknown" && 2 * silent <= turbines) {
    return ["This gateway does not have the order; set it again", "medium"];
  }
  if (state === "unknown") return ["This gateway hears too few turbines to tell", "medium"];
  if (lacking.length > 0) return [`Not in force: ${turbinesInBrief(lacking)}`, "medium"];
  if (status.conflicting_limits_w) {
    return ["Orders conflict, so the lowest holds; set it again", "medium"];
  }
  if (state === "off") return ["The farm may produce all that it can"];
  if (state === "ramping") {
    return [`Ramping: target ${exportMegawatts(target_w!)} MW, ${span(ramp_left_ms)} left`];
  }
  if (status.gateway === null) return ["No gateway steers; each turbine keeps to its share", "low"];
  return [`10 s mean ${exportMegawatts(mean_w ?? undefined)} MW · set by ${status.by}`];
}

export function ExportLimit() {
  const source = useResource<Status>("/export-limit", poll_ms);
  const status = source.value;
  const tools = status && may("operator") && (
    <>
      <button onClick={() => askForLimit(status)}>Change</button>
      <button disabled={status.state === "off"} onClick={() => confirmLift(status)}>
        Lift
      </button>
    </>
  );
  return (
    <Panel title="Export limit" class="export" source={source} tools={tools}>
      {status && <LimitAgainstOutput status={status} />}
    </Panel>
  );
}

function LimitAgainstOutput({ status }: { status: Status }) {
  const { target_w, rated_w, silent, turbines } = status;
  const output_w = silent < turbines ? frame.value?.summary.power_w : undefined;
  const full_w = Math.max(target_w === null ? rated_w : 1.25 * target_w, output_w ?? 0, 1);
  const part = (watts: number) => `${(100 * watts) / full_w}%`;
  const [remark, severity] = remarkOn(status);
  return (
    <>
      <p class="subject">
        {limitOf(status)}
        <small>
          output {exportMegawatts(output_w)} MW{silent > 0 && `, without ${silent} silent`}
        </small>
      </p>
      <span class="bar" aria-hidden>
        <i style={{ width: part(output_w ?? 0) }} />
        {target_w !== null && <b style={{ left: part(target_w) }} />}
      </span>
      <p class={`marked ${severity ? "" : "muted"}`}>
        {severity && <Mark severity={severity} />}
        {remark}
      </p>
    </>
  );
}

/** What the farm's limit leaves the chosen turbines, which no order to them changes. */
export function ExportShare({ chosen }: { chosen: readonly Turbine[] }) {
  const limited = chosen.filter((one) => one.export_cap_w !== undefined);
  if (limited.length === 0) return null;
  const total = (name: "export_cap_w" | "export_share_w") =>
    limited.some((one) => one[name] === undefined)
      ? undefined
      : limited.reduce((sum, one) => sum + one[name]!, 0);
  return (
    <p
      class="value share"
      title="Set by the farm's export limit. The lower of the two limits holds"
    >
      <span>Export share</span>
      <span class="present">
        {kilowatts(total("export_cap_w"))} <small>kW</small>
      </span>
      <small>
        {limited.length > 1 && "in all; "}
        {kilowatts(total("export_share_w"))} kW saved
      </small>
    </p>
  );
}
