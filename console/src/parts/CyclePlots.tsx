// Chosen signals in every cycle, one above the other: of a recording, or live.
import { useMemo, useState } from "preact/hooks";
import type { Schema } from "../api/gateways";
import { unknown, upTo } from "../format";
import { Plot } from "./Plot";
import { Strips, type Strip } from "./Trends";

type Column = Schema<"RecordedColumn">;

export interface CycleTable {
  cycles: readonly number[];
  columns: readonly Column[];
}

interface Props {
  table: CycleTable;
  signals: readonly string[];
  /** The first and the last cycle. */
  span: readonly [number, number];
  /** The cycle whose readings are shown large, and from which the ticks count. */
  origin: number;
  tick_cycles: number;
  tickLabel: (cycle: number) => string;
}

const shown = (value: number | null | undefined) =>
  typeof value === "number" ? `${Number(value.toFixed(Math.abs(value) < 100 ? 3 : 1))}` : unknown;

/** A cycle that has no row becomes a gap. */
function spread({ cycles }: CycleTable, { values }: Column, [first, last]: Props["span"]) {
  const all = new Array<number | null>(last - first + 1).fill(null);
  cycles.forEach((cycle, row) => {
    const value = values[row];
    if (cycle >= first && cycle <= last && typeof value === "number") all[cycle - first] = value;
  });
  return all;
}

/** Each run of cycles in which a column has one word, other than its usual one. */
function runsOf(
  { cycles }: CycleTable,
  { name, values }: Column,
  usual: string,
  span: Props["span"],
) {
  const runs: { at: number; until: number; text: string }[] = [];
  cycles.forEach((at, row) => {
    if (values[row] === usual || at < span[0] || at >= span[1]) return;
    const text = `${name.split(".")[0]}: ${values[row]}`;
    const run = runs.at(-1);
    if (run?.until === at && run.text === text) run.until++;
    else runs.push({ at, until: at + 1, text });
  });
  return runs;
}

function stripsOf(table: CycleTable, signals: readonly string[], span: Props["span"]): Strip[] {
  const marks = (names: string[], usual: string) =>
    table.columns
      .filter(({ name }) => names.includes(name))
      .flatMap((column) => runsOf(table, column, usual, span));
  const qualities = signals.map((name) => `${name}.quality`);
  return [
    {
      label: "Not good",
      marks: marks(qualities, "good").map((run) => ({ ...run, severity: "medium" })),
    },
    {
      label: "Not commanded",
      marks: marks(["unit.outcome"], "commanded")
        .filter(({ text }) => !text.endsWith("deputy"))
        .map((run) => ({ ...run, severity: run.text.endsWith("stopped") ? "high" : "medium" })),
    },
  ];
}

export function CyclePlots({ table, signals, span, origin, tick_cycles, tickLabel }: Props) {
  const [cursor, setCursor] = useState<number>();
  const [first, last] = span;
  const { x, plotted, strips } = useMemo(
    () => ({
      x: upTo(last - first + 1, first),
      plotted: table.columns
        .filter(({ name }) => signals.includes(name))
        .map((column) => ({ ...column, values: spread(table, column, span) })),
      strips: stripsOf(table, signals, span),
    }),
    [table, signals, first, last],
  );
  return (
    <div class="trends">
      {plotted.map(({ name, unit, values }) => {
        const reading = values[origin - first];
        return (
          <div class="trend" key={name}>
            <div class="reading">
              <h3>{name}</h3>
              <p>
                <strong>{shown(reading)}</strong> <small>{unit}</small>
              </p>
              {cursor !== undefined && (
                <small>
                  {shown(values[cursor])} at {tickLabel(first + cursor)}
                </small>
              )}
            </div>
            <Plot
              {...{ x, span }}
              label={unit ? `${name} in ${unit}` : name}
              lines={[{ values }]}
              per={1}
              rules={[origin]}
              onCursor={setCursor}
            />
          </div>
        );
      })}
      <Strips
        {...{ span, strips, tickLabel }}
        ticks={x.slice(1, -1).filter((cycle) => (cycle - origin) % tick_cycles === 0)}
      />
    </div>
  );
}
