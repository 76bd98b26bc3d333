// Rows of any kind, and for each column a function that fills its cells.
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { number } from "../format";

export type Column<Row> = [
  heading: string,
  cell: (row: Row) => ComponentChildren,
  kind?: "number" | "wide" | "actions",
];

interface Props<Row> {
  label: string;
  rows: readonly Row[] | undefined; // none until they are known, which is not the same as empty
  columns: readonly Column<Row>[];
  empty?: string;
  /** Keeps the focus on the same row's button when other rows come and go. */
  keyOf?: (row: Row) => string;
}

/** A row for each turbine of a large farm would keep the page too busy to take a stop. */
const rows_at_once = 500;

export function Table<Row>({ label, rows, columns, empty, keyOf }: Props<Row>) {
  const [shown, setShown] = useState(rows_at_once);
  return (
    <div class="table">
      <table aria-label={label}>
        <thead>
          <tr>
            {columns.map(([heading, , kind]) => (
              <th scope="col" class={kind}>
                {heading}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows?.slice(0, shown).map((row) => (
            <tr key={keyOf?.(row)}>
              {columns.map(([heading, cell, kind]) => (
                <td class={kind} data-heading={heading}>
                  {cell(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {rows && rows.length > shown && (
        <p class="empty">
          {number(shown)} of {number(rows.length)}{" "}
          <button onClick={() => setShown(shown + rows_at_once)}>Show more</button>
        </p>
      )}
      {rows?.length === 0 && <p class="empty">{empty}</p>}
    </div>
  );
}
