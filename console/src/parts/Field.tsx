// Labelled inputs.
import type { InputHTMLAttributes } from "preact";
import { useRef } from "preact/hooks";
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
