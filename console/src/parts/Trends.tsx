// Trends and strips of events, one above the other on a common axis.
import { useState } from "preact/hooks";
import type { Schema } from "../api/gateways";
import { ratingsOf } from "../api/turbines";
import { number } from "../format";
import type { Severity } from "./Panel";
import { Plot, type PlotProps, type Values } from "./Plot";

const signalsFor = (rated: Schema<"Ratings">) =>
  ({
    flow_mm_s: { label: "Flow", unit: "m/s", per: 1e3, digits: 2, atLeast: [0, 3e3] },
    speed_urad_s: {
      label: "Rotor speed",
      unit: "rad/s",
      per: 1e6,
      digits: 3,
      atLeast: [0, 1.2 * rated.speed_urad_s],
    },
    pitch_mdeg: { label: "Pitch", unit: "deg", per: 1e3, digits: 1, atLeast: [0, 30e3] },
    power_w: { label: "Power", unit: "kW", per: 1e3, digits: 0, atLeast: [0, 1.2 * rated.power_w] },
  }) as const;

type Signal = keyof ReturnType<typeof signalsFor>;

export interface Strip {
  label: string;
  marks: readonly { at: number; until?: number; text: string; severity?: Severity }[];
}

interface Props extends Pick<PlotProps, "x" | "span" | "rules"> {
  turbine: number;
  measured: Record<Signal, Values>;
  /** Dashed beside a measurement, with the word for it. */
  ordered: Partial<Record<Signal, { name: string; values: Values }>>;
  /** Shown large, at the left. */
  readings: Partial<Record<Signal, number>>;
  strips: readonly Strip[];
  ticks: readonly number[];
  tickLabel: (at: number) => string;
}

function Trend(props: Props & { name: Signal; cursor?: number; onCursor: PlotProps["onCursor"] }) {
  const { name, x, span, rules, measured, ordered, readings, tickLabel, cursor, onCursor } = props;
  const { label, unit, per, digits, atLeast } = signalsFor(ratingsOf(props.turbine))[name];
  const order = ordered[name];
  const lines = [{ values: measured[name] }, ...(order ? [{ ...order, isOrder: true }] : [])];
  return (
    <div class="trend">
      <div class="reading">
        <h3>
          {label} {order && <span class="key">{order.name}</span>}
        </h3>
        <p>
          <strong>{number(readings[name], digits, per)}</strong> <small>{unit}</small>
        </p>
        {cursor !== undefined && x[cursor] !== undefined && (
          <small>
            {number(measured[name][cursor] ?? undefined, digits, per)} at {tickLabel(x[cursor])}
          </small>
        )}
      </div>
      <Plot
        {...{ x, span, rules, lines, per, atLeast }}
        label={`${label} in ${unit}`}
        onCursor={onCursor}
      />
    </div>
  );
}

export function Trends(props: Props) {
  const [cursor, setCursor] = useState<number>();
  return (
    <div class="trends">
      {(Object.keys(signalsFor(ratingsOf(props.turbine))) as Signal[]).map((name) => (
        <Trend {...props} name={name} cursor={cursor} onCursor={setCursor} />
      ))}
      <Strips {...props} />
    </div>
  );
}

/** And the axis below them. */
export function Strips(props: Pick<Props, "span" | "strips" | "ticks" | "tickLabel">) {
  const { span, strips, ticks, tickLabel } = props;
  const share = (at: number) => `${(100 * (at - span[0])) / (span[1] - span[0])}%`;
  const inSpan = (at: number) => at >= span[0] && at <= span[1];
  return (
    <>
      {strips.map(({ label, marks }) => (
        <div class="strip">
          <h3>{label}</h3>
          <div class="track" role="list" aria-label={label}>
            {marks
              .filter(({ at }) => inSpan(at))
              .map(({ at, until = at, text, severity = "" }) => (
                <i
                  role="listitem"
                  class={severity}
                  style={{ left: share(at), width: share(span[0] + until - at) }}
                  title={`${tickLabel(at)}: ${text}`}
                />
              ))}
          </div>
        </div>
      ))}
      <div class="strip axis" aria-hidden>
        <span />
        <div class="track">
          {ticks.filter(inSpan).map((at) => (
            <span style={{ left: share(at) }}>{tickLabel(at)}</span>
          ))}
        </div>
      </div>
    </>
  );
}
