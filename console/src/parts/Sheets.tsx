// A large farm's names do not fit one screen, and no browser can redraw all its turbines ten times
// a second. So its grid shows one sheet of turbines at a time. A row of buttons stands for all the
// sheets, and each has the mark of the worst state on its sheet.
import { useLayoutEffect, useState } from "preact/hooks";
import { turbineName } from "../api/names";
import { stateOf, turbines } from "../api/turbines";
import { upTo } from "../format";
import { selection } from "../navigation";
import { Mark, type Severity } from "./Panel";

const most_on_one_screen = 500;
const worst_first: readonly Severity[] = ["high", "medium", "unknown", "low"];

export interface Sheet {
  first: number;
  size: number;
  total: number;
  /** To the sheet that has this turbine. */
  turnTo: (turbine: number) => void;
}

/** Nothing for a farm that fits one screen. It turns to a selection that is wholly out of sight. */
export function useSheet(total: number): Sheet | undefined {
  const selected = selection.value;
  const [inSight, turnTo] = useState([...selected][0] ?? 0);
  const size = total > 6000 ? 400 : 200;
  const first = inSight - (inSight % size);
  useLayoutEffect(() => {
    const ids = [...selected];
    if (ids.length > 0 && !ids.some((id) => id >= first && id < first + size)) turnTo(ids[0]!);
  }, [selected]);
  return total > most_on_one_screen ? { first, size, total, turnTo } : undefined;
}

function SheetButton({ sheet, first }: { sheet: Sheet; first: number }) {
  const own = turbines.value.slice(first, first + sheet.size);
  const severities = own.map((one) => stateOf(one).severity);
  const worst = worst_first.find((severity) => severities.includes(severity));
  const marked = worst ? severities.filter((severity) => severity === worst).length : 0;
  const range = `Turbines ${turbineName(first)} to ${turbineName(first + own.length - 1)}`;
  const example = worst && stateOf(own[severities.indexOf(worst)]!).label;
  const label = example ? `${range}: ${marked} marked, first "${example}"` : range;
  return (
    <button
      aria-label={label}
      aria-pressed={first === sheet.first}
      title={label}
      onClick={() => sheet.turnTo(first)}
    >
      <span>{turbineName(first)}…</span>
      {worst && (
        <span class="marked">
          <Mark severity={worst} />
          {marked}
        </span>
      )}
    </button>
  );
}

export function Sheets(sheet: Sheet) {
  return (
    <div class="sheets" role="group" aria-label="Sheets">
      {upTo(Math.ceil(sheet.total / sheet.size)).map((index) => (
        <SheetButton sheet={sheet} first={index * sheet.size} />
      ))}
    </div>
  );
}
