// Stacked bars, one for each step of time. Hatching behind a bar is its share of missing data.
import { number, upTo } from "../format";

export interface Bar {
  /** What the pointer shows. */
  title: string;
  /** From the bottom up, by their classes in the style sheet. */
  parts: Record<string, number>;
  /** From 0 to 1. */
  gap: number;
}

interface Props {
  label: string;
  unit: string;
  /** There is room for this many, so that a period that has not ended keeps its scale. */
  slots: number;
  bars: readonly Bar[];
  tickLabel: (slot: number) => string | undefined;
  /** The top of the scale, if it is fixed. */
  most?: number;
  onOpen?: (slot: number) => void;
}

const sum = (bar: Bar) => Object.values(bar.parts).reduce((all, part) => all + part, 0);

/** A round number that is at least `value`, and has a round half. */
function roundUp(value: number) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((times) => power * times >= value)!;
}

export function Bars({ label, unit, slots, bars, tickLabel, most, onOpen }: Props) {
  const top = most ?? roundUp(Math.max(2, ...bars.map(sum)));
  const columns = { gridTemplateColumns: `repeat(${slots}, minmax(0, 1fr))` };
  return (
    <div class="bars">
      <div class="scale" aria-hidden>
        {[top, top / 2, 0].map((value) => (
          <span>
            {number(value, Number.isInteger(value) ? 0 : 1)} {value === top && unit}
          </span>
        ))}
      </div>
      <div class="steps" role="list" aria-label={label} style={columns}>
        {bars.map((bar, slot) => (
          <div
            role="listitem"
            class={onOpen && "opens"}
            title={bar.title}
            onClick={() => onOpen?.(slot)}
          >
            {bar.gap > 0 && <b style={{ height: `${100 * bar.gap}%` }} />}
            {Object.entries(bar.parts).map(([kind, value]) => (
              <i class={kind} style={{ height: `${(100 * value) / top}%` }} />
            ))}
          </div>
        ))}
      </div>
      <div class="ticks" aria-hidden style={columns}>
        {upTo(slots).map((slot) => (
          <span>{tickLabel(slot)}</span>
        ))}
      </div>
    </div>
  );
}
