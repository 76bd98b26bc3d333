// Shortcuts belong to whichever part of the page offers the action, for as long as it shows.
import { useLayoutEffect, useRef } from "preact/hooks";

/** Caps Lock changes nothing: "Shift+S" needs the Shift key itself. */
export function nameOf(event: KeyboardEvent): string {
  const isLetter = /^[a-z]$/i.test(event.key);
  if (event.ctrlKey || event.metaKey)
    return `Ctrl+${isLetter ? event.key.toUpperCase() : event.key}`;
  if (!isLetter) return event.key;
  return event.shiftKey ? `Shift+${event.key.toUpperCase()}` : event.key.toLowerCase();
}

/** Letters mean nothing in a field for numbers, so there they are still shortcuts. */
function isTyping({ key, target }: KeyboardEvent): boolean {
  const fields = /^[a-z]$/i.test(key) ? "input:not([type=number]), select" : "input, select";
  return key !== "Escape" && (target as Element).matches(fields);
}

export function useShortcut(
  name: string | undefined,
  act: () => void,
  { overDialogs = false } = {},
) {
  const latest = useRef(act);
  latest.current = act;
  useLayoutEffect(() => {
    function hear(event: KeyboardEvent) {
      if (nameOf(event) !== name || event.altKey || event.repeat || event.defaultPrevented) return;
      if (isTyping(event)) return;
      if (!overDialogs && document.querySelector("dialog[open]")) return;
      event.preventDefault();
      latest.current();
    }
    addEventListener("keydown", hear);
    return () => removeEventListener("keydown", hear);
  }, [name]);
}
