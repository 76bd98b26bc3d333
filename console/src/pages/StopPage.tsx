// The cycles around one safe stop, as its turbine saw them.
import { useState } from "preact/hooks";
import { callAt, download, gateways, get, type GetBody, type Schema } from "../api/gateways";
import { poll_ms, useResource } from "../api/resource";
import { turbineName } from "../api/names";
import { stopCauses } from "../api/turbines";
import { dateOf, number, upTo, words } from "../format";
import { linkTo } from "../navigation";
import { warn } from "../parts/Dialog";
import { Choice, Panel, type Severity } from "../parts/Panel";
import { recordedSignals, Signals, views } from "../parts/Signals";
import { Trends, type Strip } from "../parts/Trends";

type Recording = GetBody<"/api/v1/stops/{stop}">;
type BlackBoxEntry = Schema<"Moment">;

const cycles_each_side = 100;
const spans = { "Cycle by cycle": 0, "Whole stop": 1 };
const whole_tick_s = 10;

/** A gateway has only the cycles that it received itself, so another may have more. */
async function readFullest(path: string): Promise<Recording & { from?: string[] }> {
  let fullest;
  for (const gateway of gateways.value) {
    const its: Recording | undefined = await callAt(gateway, path)
      .then((response) => (response.ok ? response.json() : undefined))
      .catch(() => undefined);
    if (!its || (fullest && its.cycles.length <= fullest.cycles.length)) continue;
    fullest = { ...its, from: [gateway] };
    if (its.cycles.length > 2 * cycles_each_side) break;
  }
  return fullest ?? get(path);
}

export function StopPage({ id }: { id: string }) {
  const source = useResource(`/stops/${encodeURIComponent(id)}`, poll_ms, 0, readFullest);
  const recording = source.value;
  const [view, setView] = useState(views.Trends);
  const [span, setSpan] = useState(spans["Cycle by cycle"]);
  const atStop = recording?.cycles.find((one) => one.cycle === recording.since && one.signals);
  const exportAs = (format: string) =>
    download(`/stops/${id}?format=${format}`, `stop-${id}.${format}`, recording?.from);
  const tools = (["csv", "json"] as const).map((format) => (
    <button onClick={() => exportAs(format).catch(warn)}>Export {format.toUpperCase()}</button>
  ));
  if (view === views.Trends) {
    tools.push(<Choice label="Span" options={spans} value={span} onChange={setSpan} />);
  }
  if (atStop) tools.push(<Choice label="View" options={views} value={view} onChange={setView} />);
  return (
    <div class="page stop">
      <div class="heading">
        <h1>
          Safe stop{" "}
          {recording && (
            <>
              of{" "}
              <a href={linkTo("turbine", recording.turbine)}>
                turbine {turbineName(recording.turbine)}
              </a>
            </>
          )}
        </h1>
        {recording && (
          <span class="muted">
            {recording.reason ?? words(stopCauses[recording.cause])} · {dateOf(recording)} UTC ·
            cycle {number(recording.since)}
          </span>
        )}
        {recording && <a href={linkTo("recordings", id)}>Every cycle of 90 s</a>}
      </div>
      <Panel
        title="Recording, with the readings at the stop"
        class="history"
        source={source}
        tools={tools}
      >
        {atStop && view === views.Signals ? (
          <Signals signals={recordedSignals(atStop)} />
        ) : (
          recording && (
            <Recorded key={span} recording={recording} isWhole={span === spans["Whole stop"]} />
          )
        )}
      </Panel>
    </div>
  );
}

/** The whole stop adds one cycle in each second, before and after those around its beginning. */
function Recorded({ recording, isWhole }: { recording: Recording; isWhole: boolean }) {
  const { since, cycle_us, cycles } = recording;
  const [before, after] = isWhole ? [recording.lead_in, recording.run_down] : [[], []];
  const offsetOf = (entry: BlackBoxEntry) => entry.cycle - since;
  const dense = upTo(2 * cycles_each_side + 1, -cycles_each_side);
  const x = [...before.map(offsetOf), ...dense, ...after.map(offsetOf)];
  const [first, last] = [x[0]!, x.at(-1)!];
  const ends = new Map(x.map((at, index) => [at, x[index + 1] ?? at + 1]));
  const tick = isWhole ? Math.round((whole_tick_s * 1e6) / cycle_us) : 20;
  const entries = new Map([...before, ...cycles, ...after].map((one) => [offsetOf(one), one]));
  const timeOf = (at: number) =>
    isWhole ? `${Math.round((at * cycle_us) / 1e6)} s` : `${(at * cycle_us) / 1000} ms`;
  const column = (name: Extract<keyof BlackBoxEntry, `${string}_${"s" | "w" | "mdeg"}`>) =>
    x.map((at) => entries.get(at)?.[name] ?? null);

  function strip(
    label: string,
    holds: (entry: BlackBoxEntry) => boolean,
    severity?: Severity,
  ): Strip {
    const marks = [...entries].filter(([, entry]) => holds(entry));
    return {
      label,
      marks: marks.map(([at]) => ({ at, until: ends.get(at), text: label, severity })),
    };
  }

  return (
    <Trends
      turbine={recording.turbine}
      x={x}
      span={[first, last + 1]}
      measured={{
        flow_mm_s: column("flow_mm_s"),
        speed_urad_s: column("speed_urad_s"),
        pitch_mdeg: column("pitch_mdeg"),
        power_w: column("power_w"),
      }}
      ordered={{ pitch_mdeg: { name: "command", values: column("command_pitch_mdeg") } }}
      readings={entries.get(0) ?? {}}
      rules={[0]}
      strips={[
        ...upTo(3).map((replica) =>
          strip(`Replica ${replica} heard`, (one) => one.replicas_heard.includes(replica)),
        ),
        strip("Commanded", (one) => one.outcome === "commanded"),
        strip("By a deputy", (one) => one.outcome === "deputy"),
        strip("Missed", (one) => one.outcome === "missed", "medium"),
        strip("Stopped", (one) => one.outcome === "stopped", "high"),
      ]}
      ticks={upTo(last - first - 1, first + 1).filter((at) => at % tick === 0)}
      tickLabel={(at) => (at === 0 ? "stop" : `${at > 0 ? "+" : "−"}${timeOf(Math.abs(at))}`)}
    />
  );
}
