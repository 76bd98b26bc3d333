// Labelled inputs.
import type { InputHTMLAttributes } from "preact";
import { useEffect, useId, useLayoutEffect, useMemo, useRef } from "preact/hooks";
import { turbineCount } from "../api/live";
import { turbineCalled, turbineName } from "../api/names";
import { upTo } from "../format";
import { useShortcut } from "../navigation";

type Props = InputHTMLAttributes<HTMLInputElement> & {
  label: string;
  name: string;
  /** Makes it a menu of these, by their labels. */
  options?: Record<string, string | number>;
};

export function Field({ label, options, ...input }: Props) {
  return (
    <label class="field">
      <span>{label}</span>
      {options ? (
        <select name={input.name}>
          {Object.entries(options).map(([name, value]) => (
            <option value={value} selected={value === input.defaultValue}>
              {name}
            </option>
          ))}
        </select>
      ) : (
        <input required {...input} />
      )}
    </label>
  );
}

/** The turbine that was typed into a TurbineInput. */
export const turbineIn = (typed: unknown) => turbineCalled(`${typed}`, turbineCount.value);

export const no_such_turbine = "There is no such turbine.";

interface TurbineProps {
  required?: boolean;
  value?: string;
  /** Gets null for a word that names no turbine, and nothing if the field is empty. */
  onChoose?: (id?: number | null) => void;
}

/** Takes a name or a number, and keeps its form from being sent with any other word. */
export function TurbineInput(props: TurbineProps) {
  const list = useId();
  const names = upTo(turbineCount.value).map(turbineName);
  const options = useMemo(() => names.map((name) => <option value={name} />), [names.join()]);
  const input = useRef<HTMLInputElement>(null);
  function check() {
    const { value } = input.current!;
    const id = value ? (turbineIn(value) ?? null) : undefined;
    input.current!.setCustomValidity(id === null ? no_such_turbine : "");
    props.onChoose?.(id);
  }
  useLayoutEffect(() => void (props.value !== undefined && check()), [props.value, options]);
  return (
    <>
      <input
        ref={input}
        value={props.value}
        name="turbine"
        aria-label="Turbine"
        placeholder="Turbine"
        autoComplete="off"
        size={10}
        list={list}
        required={props.required}
        onInput={check}
      />
      <datalist id={list}>{options}</datalist>
    </>
  );
}

/** A search may be costly, so it waits until the typing pauses. */
const pause_ms = 200;

export function Search({ label, onSearch }: { label: string; onSearch: (text: string) => void }) {
  const input = useRef<HTMLInputElement>(null);
  const timer = useRef(0);
  useShortcut("/", () => input.current!.focus());
  useEffect(() => () => clearTimeout(timer.current), []);
  function searchSoon() {
    clearTimeout(timer.current);
    timer.current = window.setTimeout(onSearch, pause_ms, input.current!.value.trim());
  }
  return (
    <input ref={input} type="search" aria-label={label} placeholder={label} onInput={searchSoon} />
  );
}
