// Labelled inputs.
import type { InputHTMLAttributes } from "preact";
import { useId, useMemo, useRef } from "preact/hooks";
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

/** Takes a name or a number, and keeps its form from being sent with any other word. */
export function TurbineInput(props: { required?: boolean; onChoose?: (id?: number) => void }) {
  const list = useId();
  const names = upTo(turbineCount.value).map(turbineName);
  const options = useMemo(() => names.map((name) => <option value={name} />), [names.join()]);
  function check({ currentTarget: input }: { currentTarget: HTMLInputElement }) {
    const id = turbineIn(input.value);
    input.setCustomValidity(input.value && id === undefined ? "There is no such turbine." : "");
    props.onChoose?.(id);
  }
  return (
    <>
      <input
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

export function Search({ label, onSearch }: { label: string; onSearch: (text: string) => void }) {
  const input = useRef<HTMLInputElement>(null);
  useShortcut("/", () => input.current!.focus());
  return (
    <input
      ref={input}
      type="search"
      aria-label={label}
      placeholder={label}
      onInput={(event) => onSearch(event.currentTarget.value.trim())}
    />
  );
}
