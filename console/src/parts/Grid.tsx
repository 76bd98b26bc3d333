// Numbered cells, chosen by pointer or keys as in a file manager. It is one stop for the Tab key.
import type { ComponentChildren } from "preact";
import { useEffect, useId, useRef, useState } from "preact/hooks";
import { nameOf } from "../keys";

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
}

export const upTo = (length: number, first = 0) => Array.from({ length }, (_, n) => first + n);

export function Grid({
  label,
  cells,
  columns,
  selected,
  onSelect,
  multiple,
  onOpen,
  ...rest
}: Props) {
  const id = useId();
  const [moved, setCursor] = useState<number>();
  const cursor = (multiple ? moved : undefined) ?? [...selected][0] ?? 0;
  const anchor = useRef(cursor);
  useEffect(
    () => document.getElementById(`${id}-${cursor}`)?.scrollIntoView({ block: "nearest" }),
    [cursor],
  );

  function toggle(index: number) {
    const next = new Set(multiple ? selected : []);
    if (!next.delete(index)) next.add(index);
    onSelect(next);
  }

  function moveTo(index: number, how: "select" | "extend" | "pass") {
    setCursor(index);
    if (how === "extend" && multiple) {
      const first = Math.min(index, anchor.current);
      return onSelect(new Set(upTo(Math.abs(index - anchor.current) + 1, first)));
    }
    anchor.current = index;
    if (how !== "pass") onSelect(new Set([index]));
  }

  const howOf = (event: KeyboardEvent | PointerEvent) =>
    event.shiftKey ? "extend" : event.ctrlKey || event.metaKey ? "pass" : "select";

  function onKeyDown(event: KeyboardEvent) {
    const moves: Record<string, number> = {
      ArrowLeft: cursor - 1,
      ArrowRight: cursor + 1,
      ArrowUp: cursor - columns,
      ArrowDown: cursor + columns,
      Home: 0,
      End: cells.length - 1,
    };
    const target = moves[event.key];
    if (target !== undefined) moveTo(cells[target] ? target : cursor, howOf(event));
    else if (event.key === " ") toggle(cursor);
    else if (event.key === "Enter") onOpen?.(cursor);
    else if (event.key === "Escape") onSelect(new Set());
    else if (nameOf(event) === "Ctrl+A" && multiple) onSelect(new Set(upTo(cells.length)));
    else return;
    event.preventDefault();
  }

  const indexAt = (event: Event) =>
    Number((event.target as Element).closest<HTMLElement>("[data-index]")?.dataset.index);

  function onPointer(event: PointerEvent) {
    const index = indexAt(event);
    if (!cells[index] || event.buttons !== 1) return;
    const how = event.type === "pointerover" ? "extend" : howOf(event);
    if (event.type === "pointerover" && index === cursor) return;
    moveTo(index, how);
    if (how === "pass") toggle(index);
  }

  return (
    <div
      role="grid"
      class={rest.class}
      style={{ "--columns": columns }}
      tabIndex={0}
      aria-label={label}
      aria-multiselectable={multiple}
      aria-activedescendant={`${id}-${cursor}`}
      onKeyDown={onKeyDown}
      onPointerDown={onPointer}
      onPointerOver={onPointer}
      onDblClick={(event) => cells[indexAt(event)] && onOpen?.(indexAt(event))}
    >
      {upTo(Math.ceil(cells.length / columns)).map((row) => (
        <div role="row">
          {cells.slice(row * columns, (row + 1) * columns).map((cell, column) => {
            const index = row * columns + column;
            return (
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
          })}
        </div>
      ))}
    </div>
  );
}
