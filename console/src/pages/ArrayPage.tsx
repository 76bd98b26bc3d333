// The entire array on one screen.
import { useState } from "preact/hooks";
import type { Schema } from "../api/gateways";
import { frame, inServiceCount, newest, turbineCount } from "../api/live";
import { turbineName } from "../api/names";
import { poll_ms, useResource } from "../api/resource";
import { ratingsOf, stateOf, turbines, type Turbine } from "../api/turbines";
import { kilowatts, megawatts, metresPerSecond, number, turbinesInBrief } from "../format";
import { go, linkTo, select, selectAll, selection } from "../navigation";
import { Changes } from "../orders/Changes";
import { ExportLimit } from "../orders/ExportLimit";
import { Padlock } from "../orders/Locks";
import { Operate } from "../orders/Operate";
import { Grid, type Cell } from "../parts/Grid";
import { Choice, Figure, Mark, Panel } from "../parts/Panel";
import { Plot, timesOf } from "../parts/Plot";
import { Sheets, useSheet } from "../parts/Sheets";
import { useAlarms } from "./AlarmsPage";

export function ArrayPage() {
  return (
    <div class="page array">
      <Totals />
      <TurbineGrid />
      <aside>
        <ExportLimit />
        <Selected />
        <Attention />
        <Changes />
      </aside>
    </div>
  );
}

const spans_s = { "1 min": 60, "1 h": 3600, "1 tide": 44_700 };

/** Of the turbines whose power is counted. A unit without a majority cannot say what its limit is. */
function totalLimit({ turbines, power_limit_w, export_limit }: Schema<"Frame">) {
  const limits = turbines.power_limit_w.filter((_, id) => turbines.power_w[id] !== null);
  if (limits.length === 0 || limits.includes(null)) return undefined;
  return Math.min(power_limit_w, export_limit?.target_w ?? Infinity);
}

function Totals() {
  const [span_s, setSpan] = useState(spans_s["1 min"]);
  const history = useResource<Schema<"ArrayHistory">>(
    `/history?last_s=${span_s}&points=300`,
    poll_ms,
  );
  const { power_w = [], power_limit_w = [], flow_mm_s = [] } = history.value ?? {};
  const { x, span } = timesOf(history.value ?? { utc_ms: [], step_ms: 1 });
  const { summary } = frame.value ?? {};
  const count = inServiceCount.value;
  const rated_w = newest.value?.frame.summary.rated_w ?? count * ratingsOf(0).power_w;
  const limit_w = frame.value && totalLimit(frame.value);

  return (
    <div class="totals">
      <Panel
        title={summary?.stale ? `Power, without ${summary.stale} unknown` : "Power"}
        source={history}
        tools={<span class="key">limit</span>}
      >
        <Figure value={megawatts(summary?.power_w)} unit="MW">
          <small>limit {megawatts(limit_w)} MW</small>
        </Figure>
        <Plot
          label="Power and its limit, in MW"
          {...{ x, span }}
          lines={[{ values: power_w }, { values: power_limit_w, isOrder: true }]}
          atLeast={[0, rated_w]}
          per={1e6}
        />
      </Panel>
      <Panel
        title="Tide"
        source={history}
        tools={<Choice label="Span" options={spans_s} value={span_s} onChange={setSpan} />}
      >
        <Figure value={metresPerSecond(frame.value?.flow_mm_s ?? undefined)} unit="m/s">
          <small>mean flow</small>
        </Figure>
        <Plot
          label="Mean flow, in m/s"
          {...{ x, span }}
          lines={[{ values: flow_mm_s }]}
          atLeast={[0, 3e3]}
          per={1e3}
        />
      </Panel>
      <Panel title="Generating">
        <Figure value={number(summary?.states?.generating)} unit={`of ${number(count)}`}>
          <small class="marked">
            {!!summary?.states?.switched_off && <Mark severity="low" />}
            {number(summary?.states?.switched_off)} switched off
          </small>
        </Figure>
      </Panel>
      <Panel title="Commanded">
        <Figure value={number(summary?.commanded)} unit={`of ${number(count)}`}>
          <small>
            {number(summary?.whole_replicas)} of {number(3 * count)} replicas
          </small>
        </Figure>
      </Panel>
      <Panel title="Ridden through">
        <Figure value={number(summary?.released_stops)} unit="stops">
          <small>{number(summary?.deputy_commands)} deputy commands</small>
        </Figure>
      </Panel>
    </div>
  );
}

/** Up to this many, each cell has room for words. */
const few_turbines = 60;

/** Rows of a multiple of ten make a turbine easy to find by its number. */
const columnsFor = (count: number) =>
  count <= few_turbines / 2 ? 5 : 10 * Math.ceil(Math.sqrt(count) / 10);

function cellOf(turbine: Turbine): Cell {
  const { id, power_w, power_limit_w, run } = turbine;
  const { label, severity } = stateOf(turbine);
  const name = turbineName(id);
  if (turbine.state === "retired") {
    return { label: `Turbine ${name}: ${label}`, class: "retired", content: name };
  }
  const rated_w = ratingsOf(id).power_w;
  const share = (watts: number) => `${Math.round(Math.max(0, (100 * watts) / rated_w))}%`;
  const isLimited = power_limit_w !== undefined && power_limit_w < rated_w;
  return {
    label: `Turbine ${name}: ${label}${isLimited ? `, limit ${kilowatts(power_limit_w)} kW` : ""}`,
    class: `${severity ?? ""} ${power_w === undefined ? "hatched" : ""}`,
    content: (
      <>
        <span class="name">{name}</span>
        <span class="marks">
          {turbine.locked && <Padlock />}
          {run === false && !turbine.locked && severity !== "low" && <small>off</small>}
          {severity && !(turbine.locked && severity === "low") && <Mark severity={severity} />}
        </span>
        {turbineCount.value <= few_turbines && (
          <p>
            {label}
            <br />
            {kilowatts(power_w)} kW
          </p>
        )}
        {power_w !== undefined && (
          <span class="bar">
            <i style={{ width: share(power_w) }} />
            {isLimited && <b style={{ left: share(power_limit_w) }} />}
          </span>
        )}
      </>
    ),
  };
}

function TurbineGrid() {
  const count = turbineCount.value;
  const sheet = useSheet(count);
  const shown = sheet
    ? turbines.value.slice(sheet.first, sheet.first + sheet.size)
    : turbines.value;
  const legend = (
    <ul class="legend" aria-label="Legend">
      <li>
        <span class="bar">
          <i />
          <b />
        </span>
        power, limit
      </li>
      <li>
        <Mark severity="low" /> switched off
      </li>
      <li>
        <Padlock /> locked
      </li>
      <li>
        <Mark severity="medium" /> replica lost or riding through
      </li>
      <li>
        <Mark severity="high" /> safe stop or not commanded
      </li>
      <li>
        <Mark severity="unknown" /> no data
      </li>
    </ul>
  );
  return (
    <Panel title="Turbines" class={`overview ${sheet ? "in-sheets" : ""}`} tools={legend}>
      {sheet && <Sheets {...sheet} />}
      <Grid
        label="Turbines"
        class={count <= few_turbines ? "roomy" : ""}
        cells={shown.map(cellOf)}
        sheet={sheet}
        columns={columnsFor(sheet?.size ?? count)}
        selected={selection.value}
        onSelect={select}
        onOpen={(id) => go("turbine", id)}
        multiple
      />
    </Panel>
  );
}

function Selected() {
  const chosen = turbines.value.filter((one) => selection.value.has(one.id));
  const [only] = chosen.length === 1 ? chosen : [];
  const tools = (
    <>
      <button onClick={selectAll}>All</button>
      <button onClick={() => (selection.value = new Set())}>None</button>
    </>
  );
  return (
    <Panel title="Selection" class="selection" tools={tools}>
      <p class="subject">
        {only ? (
          <>
            <a href={linkTo("turbine", only.id)}>Turbine {turbineName(only.id)}</a>
            <small>
              {stateOf(only).label} · {kilowatts(only.power_w)} kW
            </small>
          </>
        ) : chosen.length > 0 ? (
          turbinesInBrief(chosen.map((one) => one.id))
        ) : (
          <small>Choose turbines in the grid</small>
        )}
      </p>
      <Operate chosen={chosen} />
    </Panel>
  );
}

/**
 * The alarm for frequent stops belongs to the entire array, and the turbines that it concerns
 * change.
 */
const turbinesOf = (alarm: Schema<"Alarm">) =>
  alarm.kind === "frequent_stops" ? frame.value?.stops_often : alarm.turbines;

function Attention() {
  const source = useAlarms({});
  // An order to stop raises no alarm, but must not be forgotten.
  const off = turbines.value.filter((one) => one.state === "switched_off").map((one) => one.id);
  const locked = turbines.value.filter((one) => one.locked).map((one) => one.id);
  return (
    <Panel
      title="Needs attention"
      class="attention"
      source={source}
      tools={<a href={linkTo("alarms")}>Alarms</a>}
    >
      {source.value?.alarms.length === 0 && off.length + locked.length === 0 && !source.stale && (
        <p class="empty">Nothing</p>
      )}
      <ul class="entries">
        {source.value?.alarms.map((alarm) => (
          <li key={alarm.id}>
            <button
              title="Select its turbines"
              onClick={() => (selection.value = new Set(turbinesOf(alarm)))}
            >
              <span class={`marked ${alarm.state}`}>
                <Mark severity={alarm.priority} hollow={alarm.state !== "unacknowledged"} />
                {alarm.message}
                {!alarm.active && " (over)"}
              </span>
            </button>
          </li>
        ))}
        {locked.length > 0 && (
          <li>
            <button title="Select them" onClick={() => (selection.value = new Set(locked))}>
              <span class="marked">
                <Padlock />
                {turbinesInBrief(locked)} locked for maintenance
              </span>
            </button>
          </li>
        )}
        {off.length > 0 && (
          <li>
            <button title="Select them" onClick={() => (selection.value = new Set(off))}>
              <span class="marked">
                <Mark severity="low" hollow />
                {number(off.length)} of {number(inServiceCount.value)} turbines switched off
              </span>
            </button>
          </li>
        )}
      </ul>
    </Panel>
  );
}
