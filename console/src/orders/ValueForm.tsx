// One number that an operator types, confirms and sends.
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { may } from "../api/session";
import { number, ranges, unknown } from "../format";
import { useShortcut } from "../navigation";
import { confirm } from "../parts/Dialog";
import { placeOrder, type Order } from "./orders";

/** A value that an operator types, in units of `per` of the gateway's. */
export interface Quantity {
  label: string;
  unit: string;
  per: number;
  digits: 0 | 3;
  least: number;
  most: number;
}

/** A turbine's value, and its revision, as the operator saw them. */
export interface Seen {
  id: number;
  value?: number;
  revision?: number;
  generation?: string;
}

function spread(seen: readonly Seen[], { digits, per }: Quantity): string {
  const values = seen.flatMap((one) => one.value ?? []);
  if (values.length === 0) return unknown;
  const [least, most] = [Math.min(...values), Math.max(...values)];
  return [...new Set([least, most])].map((value) => number(value, digits, per)).join("–");
}

/** The first line of every confirmation. */
export const turbinesFact = (ids: readonly number[]) => ({
  [ids.length > 1 ? `${ids.length} turbines` : "Turbine"]: ranges(ids),
});

export function confirmOrder(order: Order, facts: Record<string, string>, onConfirm?: () => void) {
  confirm(`${order.title}?`, { ...turbinesFact(order.turbines), ...facts }, () => {
    onConfirm?.();
    placeOrder(order);
  });
}

/**
 * Makes a change conditional: it conflicts wherever the value was set since the operator saw it. A
 * revision's number can be used again after a cold start, so its generation goes with it. Only a
 * gateway that shows generations takes them.
 */
export const unlessChanged = (seen: readonly Pick<Seen, "revision" | "generation">[]) => ({
  if_revision: seen.map((one) => one.revision ?? 0),
  ...(seen.some((one) => one.generation) && {
    if_generation: seen.map((one) => one.generation ?? null),
  }),
});

const isShown = (one: Seen) => one.revision !== undefined;

/**
 * What an edit starts from: the values last shown before its first keystroke. What others change
 * from then on is a conflict. A gap in the data, as while the page changes gateway, is no change.
 */
function useBase(seen: readonly Seen[], isEditing: boolean): readonly Seen[] {
  const base = useRef(seen);
  const isSameEdit =
    isEditing && `${seen.map((one) => one.id)}` === `${base.current.map((one) => one.id)}`;
  const earlier = new Map(base.current.filter(isShown).map((one) => [one.id, one]));
  base.current = seen.map((one) =>
    isSameEdit || !isShown(one) ? (earlier.get(one.id) ?? one) : one,
  );
  return base.current;
}

interface ValueProps {
  quantity: Quantity;
  seen: readonly Seen[];
  path: Order["path"];
  fieldsFor: (value: number) => object;
  shortcut?: string;
}

export function ValueForm({ quantity, seen, path, fieldsFor, shortcut }: ValueProps) {
  const { label, unit, per, digits } = quantity;
  const input = useRef<HTMLInputElement>(null);
  const [typed, setTyped] = useState("");
  const base = useBase(seen, typed !== "");
  const ids = seen.map((one) => one.id);
  useLayoutEffect(() => setTyped(""), [`${ids}`]); // it was meant for the turbines before
  useShortcut(shortcut, () => input.current!.focus());

  function submit(event: Event) {
    event.preventDefault();
    const value = Math.round(Number(typed) * per);
    const wanted = `${number(value, digits, per)} ${unit}`.trim();
    const fields = { ...fieldsFor(value), ...unlessChanged(base) };
    confirmOrder(
      { title: `${label} ${wanted}`, path, turbines: ids, fields },
      { From: `${spread(base, quantity)} ${unit}`, To: wanted },
      () => setTyped(""),
    );
  }

  const mayEdit = may(path === "/parameters" ? "engineer" : "operator");
  const isKnown = seen.some((one) => one.value !== undefined);
  return (
    <form class="value" onSubmit={submit}>
      <span>{label}</span>
      <span class="present">
        {spread(seen, quantity)} <small>{unit}</small>
      </span>
      {mayEdit && (
        <>
          <input
            ref={input}
            type="number"
            aria-label={`New ${label.toLowerCase()}`}
            placeholder={unit}
            required
            min={quantity.least / per}
            max={quantity.most / per}
            step={10 ** -digits}
            value={typed}
            disabled={seen.length === 0}
            onInput={(event) => setTyped(event.currentTarget.value)}
          />
          <button disabled={!isKnown} aria-label={`Set ${label.toLowerCase()}`}>
            Set
          </button>
        </>
      )}
    </form>
  );
}
