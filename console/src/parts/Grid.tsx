// Numbered cells, chosen by pointer or keys as in a file manager. The Tab key stops at it only
// once.
import type { ComponentChildren } from "preact";
import { useEffect, useId, useLayoutEffect, useRef, useState } from "preact/hooks";
import { upTo } from "../format";
import { shortcutOf } from "../navigation";
import type { Sheet } from "./Sheets";

export interface Cell {
  label: string;
  class: string;
  content: ComponentChildren;
}

interface Props {
  label: string;
  class: string;
  cells: readonly Cell[];
  columns: number;
  selected: ReadonlySet<number>;
  onSelect: (selected: ReadonlySet<number>) => void;
  multiple?: boolean;
  onOpen?: (index: number) => void;
  /** If `cells` are only those from `first` on. All other numbers then count from the very first. */
  sheet?: Sheet;
}

const totalOf = ({ sheet, cells }: Props) => sheet?.total ?? cells.length;
const isShown = ({ sheet, cells }: Props, index: number) => !!cells[index - (sheet?.first ?? 0)];

/** The cell that the keys act on, and the two ways to change the selection. */
function useGridSelection(props: Props) {
  const { selected, multiple, onSelect, sheet } = props;
  const [moved, setCursor] = useState<number>();
  const wanted = multiple && moved !== undefined ? [moved, ...selected] : [...selected];
  const cursor = wanted.find((index) => isShown(props, index)) ?? sheet?.first ?? 0;
  const anchor = useRef(cursor);

  function toggle(index: number) {
    const next = new Set(multiple ? selected : []);
    if (!next.delete(index)) next.add(index);
    onSelect(next);
  }

  function moveTo(index: number, mode: "select" | "extend" | "pass") {
    setCursor(index);
    sheet?.turnTo(index);
    if (mode === "extend" && multiple) {
      const first = Math.min(index, anchor.current);
      return onSelect(new Set(upTo(Math.abs(index - anchor.current) + 1, first)));
    }
    anchor.current = index;
    if (mode !== "pass") onSelect(new Set([index]));
  }

  return {
    cursor,
    moveTo,
    toggle,
    isDragging: useRef(false),
    pointedAt: useRef<number | undefined>(undefined),
  };
}

type GridSelection = ReturnType<typeof useGridSelection>;

const modeOf = (event: KeyboardEvent | PointerEvent) =>
  event.shiftKey ? "extend" : event.ctrlKey || event.metaKey ? "pass" : "select";

function onKeyDown(event: KeyboardEvent, props: Props, { cursor, moveTo, toggle }: GridSelection) {
  const { columns, multiple, onOpen, onSelect, sheet } = props;
  const total = totalOf(props);
  const moves: Record<string, number> = {
    ArrowLeft: cursor - 1,
    ArrowRight: cursor + 1,
    ArrowUp: cursor - columns,
    ArrowDown: cursor + columns,
    Home: 0,
    End: total - 1,
    ...(sheet && {
      PageUp: cursor - sheet.size,
      PageDown: Math.min(cursor + sheet.size, total - 1),
    }),
  };
  const target = moves[event.key];
  if (target !== undefined) moveTo(target >= 0 && target < total ? target : cursor, modeOf(event));
  else if (event.key === " ") toggle(cursor);
  else if (event.key === "Enter") onOpen?.(cursor);
  else if (event.key === "Escape") onSelect(new Set());
  else if (shortcutOf(event) === "Ctrl+A" && multiple) onSelect(new Set(upTo(total)));
  else return;
  event.preventDefault();
}

const indexAt = (event: Event) =>
  Number((event.target as Element).closest<HTMLElement>("[data-index]")?.dataset.index);

function onPointer(
  event: PointerEvent,
  props: Props,
  { cursor, moveTo, toggle, isDragging, pointedAt }: GridSelection,
) {
  const index = indexAt(event);
  // A finger that comes down may be about to scroll. It selects when it lifts without having done so.
  const selects = event.pointerType === "touch" ? event.type === "pointerup" : event.buttons === 1;
  if (!isShown(props, index) || !selects) return;
  const mode = event.type === "pointerover" ? "extend" : modeOf(event);
  if (event.type === "pointerdown") isDragging.current = true;
  if (event.type === "pointerover" && (index === cursor || !isDragging.current)) return;
  pointedAt.current = index;
  moveTo(index, mode);
  if (mode === "pass") toggle(index);
}

export function Grid(props: Props) {
  const { label, cells, columns, selected, multiple, onOpen } = props;
  const first = props.sheet?.first ?? 0;
  const id = useId();
  const selection = useGridSelection(props);
  const { cursor } = selection;
  // The page must not move under a pointer, as something else would then be pressed.
  useEffect(() => {
    const isPointedAt = selection.pointedAt.current === cursor;
    selection.pointedAt.current = undefined;
    if (selected.size > 0 && !isPointedAt)
      document.getElementById(`${id}-${cursor}`)?.scrollIntoView({ block: "nearest" });
  }, [cursor]);
  // A press that began elsewhere must not widen the selection, which Stop takes without asking.
  useLayoutEffect(() => {
    const endDrag = () => (selection.isDragging.current = false);
    const events = ["pointerdown", "pointerup", "pointercancel"];
    for (const name of events) addEventListener(name, endDrag, { capture: true });
    return () => events.forEach((name) => removeEventListener(name, endDrag, { capture: true }));
  }, []);

  const drawn = (cell: Cell, index: number) => (
    <div
      role="gridcell"
      id={`${id}-${index}`}
      class={`${cell.class} ${index === cursor ? "cursor" : ""}`}
      data-index={index}
      aria-selected={selected.has(index)}
      aria-label={cell.label}
      title={cell.label}
    >
      {cell.content}
    </div>
  );
  return (
    <div
      role="grid"
      class={props.class}
      style={{ "--columns": columns }}
      tabIndex={0}
      aria-label={label}
      aria-multiselectable={multiple}
      aria-activedescendant={`${id}-${cursor}`}
      onKeyDown={(event) => onKeyDown(event, props, selection)}
      onPointerDown={(event) => onPointer(event, props, selection)}
      onPointerUp={(event) => onPointer(event, props, selection)}
      onPointerOver={(event) => onPointer(event, props, selection)}
      onDblClick={(event) => isShown(props, indexAt(event)) && onOpen?.(indexAt(event))}
    >
      {upTo(Math.ceil(cells.length / columns)).map((row) => (
        <div role="row">
          {cells
            .slice(row * columns, (row + 1) * columns)
            .map((cell, column) => drawn(cell, first + row * columns + column))}
        </div>
      ))}
    </div>
  );
}
