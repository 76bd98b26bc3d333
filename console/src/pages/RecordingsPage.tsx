// Every cycle of one turbine: live, or in one of its recordings.
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import {
  callAt,
  callOnce,
  download,
  gateways,
  get,
  query,
  type GetBody,
  type Schema,
} from "../api/gateways";
import { turbineName } from "../api/names";
import { poll_ms, slow_poll_ms, useResource } from "../api/resource";
import { may } from "../api/session";
import { stopCauses } from "../api/turbines";
import { dateOf, placeOf, words } from "../format";
import { linkTo } from "../navigation";
import { CyclePlots } from "../parts/CyclePlots";
import { attempt, warn } from "../parts/Dialog";
import { Choice, Panel } from "../parts/Panel";

type About = Schema<"Recording">;
type Recording = GetBody<"/api/v1/recordings/{recording}"> & { from?: string };
type Trace = GetBody<"/api/v1/turbines/{turbine}/trace">;

const first_signals = ["flow", "rotor_speed", "pitch", "power"];
const standard_signals = [...first_signals, "torque", "pitch_demand", "torque_demand", "brake"];
const most_signals = 8;
const live_s = 20;
const trace_pause_ms = 50;
const spans_s = { "90 s": [-60, 30], "10 s": [-5, 5], "1 s": [-0.5, 0.5] } as const;

export function RecordingsPage({ turbine, id }: { turbine: number; id?: string }) {
  const [signals, setSignals] = useState(first_signals);
  const [recorded, setRecorded] = useState<string[]>();
  const unit = useResource<GetBody<"/api/v1/turbines/{turbine}">>(
    `/turbines/${turbine}`,
    slow_poll_ms,
  ).value;
  const declared = [...(unit?.inputs ?? []), ...(unit?.outputs ?? [])].map(({ name }) => name);
  const offered = [
    ...new Set([...standard_signals, ...((id && recorded) || declared), ...signals]),
  ];
  const toggle = (name: string) =>
    setSignals(signals.includes(name) ? signals.filter((one) => one !== name) : [...signals, name]);
  return (
    <div class="page recordings">
      <div class="heading">
        <h1>
          Every cycle of <a href={linkTo("turbine", turbine)}>turbine {turbineName(turbine)}</a>
        </h1>
      </div>
      {id ? (
        <Recorded key={id} {...{ id, signals }} onSignals={setRecorded} />
      ) : (
        <Live key={`${signals}`} {...{ turbine, signals }} />
      )}
      <aside>
        <Panel title="Signals">
          <div class="signal-choice">
            {offered.map((name) => (
              <button
                aria-pressed={signals.includes(name)}
                disabled={!signals.includes(name) && signals.length >= most_signals}
                onClick={() => toggle(name)}
              >
                {name}
              </button>
            ))}
          </div>
        </Panel>
        <Recordings {...{ turbine, id }} />
      </aside>
    </div>
  );
}

const subjectOf = ({ cause, reason, triggered_by }: About) =>
  cause ? (reason ?? words(stopCauses[cause])) : `Triggered by ${triggered_by}`;

function secondsText(time_s: number) {
  return `${time_s < 0 ? "−" : "+"}${Number(Math.abs(time_s).toFixed(3))} s`;
}

/** What that gateway has, if it answers. Each has its own recordings. */
const readAt = <Body,>(gateway: string, path: string): Promise<Body | undefined> =>
  callAt(gateway, path, { timeout_ms: 10_000 })
    .then((response) => (response.ok ? response.json() : undefined))
    .catch(() => undefined);

async function readMerged(path: string): Promise<About[]> {
  type List = GetBody<"/api/v1/recordings">;
  const lists = await Promise.all(gateways.value.map((gateway) => readAt<List>(gateway, path)));
  if (!lists.some(Boolean)) return (await get<List>(path)).recordings;
  const byId = new Map<string, About>();
  for (const one of lists.flatMap((list) => list?.recordings ?? [])) {
    if (!byId.has(one.id) || one.state === "stored") byId.set(one.id, one);
  }
  return [...byId.values()].sort((one, other) => placeOf(other) - placeOf(one));
}

function Recordings({ turbine, id }: { turbine: number; id?: string }) {
  const list = useResource(`/recordings?turbine=${turbine}`, slow_poll_ms, 0, readMerged);
  const trigger = () =>
    attempt(
      `Turbine ${turbineName(turbine)} is being recorded for 30 s more`,
      callOnce("/recordings", { method: "POST", body: { turbines: [turbine] } }),
    );
  const tools = may("engineer") && <button onClick={trigger}>Record now</button>;
  return (
    <Panel title="Recordings" class="events" source={list} tools={tools}>
      <ul class="recording-list">
        <li>
          <a href={linkTo("recordings", turbine)} aria-current={!id}>
            Live
          </a>
        </li>
        {list.value?.map((one) => (
          <li>
            <a href={linkTo("recordings", one.id)} aria-current={one.id === id}>
              {dateOf(one)}
            </a>
            <small>
              {subjectOf(one)}
              {one.state !== "stored" && ` (${one.state})`}
            </small>
          </li>
        ))}
      </ul>
    </Panel>
  );
}

function Recorded(props: { id: string; signals: string[]; onSignals: (all: string[]) => void }) {
  const { id, signals, onSignals } = props;
  // One that is stored never changes, so it is read only once.
  const stored = useRef<Recording>();
  async function read(path: string): Promise<Recording> {
    let other: Recording | undefined;
    for (const gateway of stored.current ? [] : gateways.value) {
      const its = await readAt<Recording>(gateway, path);
      if (its?.state === "stored") return (stored.current = { ...its, from: gateway });
      if (other?.state !== "awaited") other = its ?? other;
    }
    return stored.current ?? other ?? get(path);
  }
  const source = useResource(`/recordings/${encodeURIComponent(id)}`, poll_ms, 0, read);
  const recording = source.value;
  const [span_s, setSpan] = useState<readonly [number, number]>(spans_s["90 s"]);
  const { cycles, columns, cycle_us = 1, cycle = 0 } = recording ?? {};
  const table = useMemo(() => cycles && columns && { cycles, columns }, [cycles]);
  useEffect(() => {
    if (columns) onSignals(columns.map(({ name }) => name).filter((name) => !name.includes(".")));
  }, [columns]);
  const inCycles = (time_s: number) => Math.round((time_s * 1e6) / cycle_us);
  const exportCsv = () =>
    download(`/recordings/${id}?format=csv`, `recording-${id}.csv`, [recording!.from!]).catch(warn);
  const tools = table && (
    <>
      <button onClick={exportCsv}>Export CSV</button>
      <Choice label="Span" options={spans_s} value={span_s} onChange={setSpan} />
    </>
  );
  const title = recording ? `${subjectOf(recording)}, ${dateOf(recording)} UTC` : "Recording";
  return (
    <Panel {...{ title, source, tools }} class="history">
      {recording?.state === "awaited" && (
        <p class="empty">This recording has not arrived yet. It ends 30 s after that time.</p>
      )}
      {recording?.state === "missing" && (
        <p class="empty">The turbine did not have this recording when it was asked for it.</p>
      )}
      {table && (
        <CyclePlots
          {...{ table, signals }}
          span={[cycle + inCycles(span_s[0]), cycle + inCycles(span_s[1])]}
          origin={cycle}
          tick_cycles={inCycles(span_s[1] / (span_s === spans_s["90 s"] ? 3 : 5))}
          tickLabel={(at) => secondsText(((at - cycle) * cycle_us) / 1e6)}
        />
      )}
    </Panel>
  );
}

/** The rows of both, as far back as the page shows. */
function joined(before: Trace | undefined, added: Trace): Trace {
  if (!before || added.cycles[0]! <= before.cycles.at(-1)!) return added;
  const kept = Math.ceil((live_s * 1e6) / added.cycle_us) + 1;
  return {
    ...added,
    cycles: [...before.cycles, ...added.cycles].slice(-kept),
    columns: added.columns.map((column, index) => ({
      ...column,
      values: [...before.columns[index]!.values, ...column.values].slice(-kept),
    })),
  };
}

function Live({ turbine, signals }: { turbine: number; signals: string[] }) {
  const rows = useRef<Trace>();
  async function read(path: string) {
    const { cycles, cycle = 0, cycle_us = 1 } = rows.current ?? {};
    const after = cycles?.at(-1);
    const added = await get<Trace>(
      path + query({ signals: [...signals, "unit.outcome"].join(), after }),
    );
    // After an outage, it does not first catch up on more than it can show.
    const is_far_behind = after !== undefined && (added.cycle - cycle) * cycle_us > live_s * 1e6;
    rows.current = is_far_behind ? undefined : joined(rows.current, added);
    return rows.current ?? added;
  }
  const source = useResource(`/turbines/${turbine}/trace`, trace_pause_ms, 0, read);
  const trace = source.value;
  const last = trace?.cycles.at(-1);
  const per_s = 1e6 / (trace?.cycle_us ?? 1);
  const is_behind = !!trace && last !== undefined && trace.cycle - last > per_s;
  return (
    <Panel title="Live" class="history" source={{ ...source, stale: source.stale || is_behind }}>
      {trace && last !== undefined && (
        <CyclePlots
          {...{ table: trace, signals }}
          span={[last - Math.round(live_s * per_s), last]}
          origin={last}
          tick_cycles={Math.round(2 * per_s)}
          tickLabel={(at) => secondsText((at - last) / per_s)}
        />
      )}
    </Panel>
  );
}
