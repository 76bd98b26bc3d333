// The past of one of a turbine's declared signals.
import { useState } from "preact/hooks";
import type { GetBody } from "../api/gateways";
import { slow_poll_ms, useResource } from "../api/resource";
import { dateAndTime, upTo, words } from "../format";
import { Choice, Panel } from "./Panel";
import { Plot, timesOf } from "./Plot";
import { Strips } from "./Trends";

const spans_s = { "10 min": 600, "1 h": 3600, "12 h": 43_200, "7 d": 604_800, "30 d": 2_592_000 };
const ticks = 5;

export function SignalHistory({ id, tools }: { id: number; tools: preact.ComponentChildren }) {
  const [span_s, setSpan] = useState(spans_s["1 h"]);
  const [chosen, choose] = useState<string>();
  const source = useResource<GetBody<"/api/v1/turbines/{turbine}/signals/history">>(
    `/turbines/${id}/signals/history?last_s=${span_s}`,
    slow_poll_ms,
  );
  const { signals = [], utc_ms = [], step_ms = 0 } = source.value ?? {};
  const signal = signals.find(({ name }) => name === chosen) ?? signals[0];
  const { x, span } = timesOf({ utc_ms, step_ms });
  const marks = utc_ms.flatMap((at, point) => {
    const quality = signal?.qualities[point] ?? "good";
    const mark = { at, until: at + step_ms, text: words(quality), severity: "medium" as const };
    return quality === "good" ? [] : [mark];
  });
  return (
    <Panel
      title="Signal history"
      class="history"
      source={source}
      tools={
        <>
          <select
            aria-label="Signal"
            value={signal?.name}
            onChange={(event) => choose(event.currentTarget.value)}
          >
            {signals.map(({ name }) => (
              <option>{name}</option>
            ))}
          </select>
          <Choice label="Span" options={spans_s} value={span_s} onChange={setSpan} />
          {tools}
        </>
      }
    >
      {signal && (
        <div class="trends">
          <div class="trend">
            <div class="reading">
              <h3>{signal.name}</h3>
              <small>
                {signal.unit}, means of {step_ms / 1000} s
              </small>
            </div>
            <Plot
              {...{ x, span }}
              label={`${signal.name} in ${signal.unit}`}
              lines={[{ values: signal.values }]}
              per={1}
            />
          </div>
          <Strips
            span={span}
            strips={[{ label: "Not good", marks }]}
            ticks={upTo(ticks).map((n) => span[0] + ((n + 0.5) * (span[1] - span[0])) / ticks)}
            tickLabel={(at) => dateAndTime(at).slice(5, 16)}
          />
        </div>
      )}
    </Panel>
  );
}
