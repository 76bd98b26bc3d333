// How a user moves about the console: the current page, the selected turbines, and shortcuts.
import { signal } from "@preact/signals";
import { useLayoutEffect, useRef } from "preact/hooks";
import { isInService, turbineCount } from "./api/live";
import { upTo } from "./format";

// A page's name follows the "#", so changing pages needs no call to a gateway, which may be dead.
const readRoute = () => location.hash.slice("#/".length).split("/");

/** Such as ["turbine", "7"]. */
export const route = signal(readRoute());
addEventListener("hashchange", () => (route.value = readRoute()));

export const linkTo = (...parts: (string | number)[]) => `#/${parts.join("/")}`;

export function go(...parts: (string | number)[]) {
  location.hash = linkTo(...parts);
  route.value = readRoute(); // at once, so that the very next key acts on the new page
}

/** The turbines selected on the Array page. Other pages select them too, or act on them. */
export const selection = signal<ReadonlySet<number>>(new Set());

export const select = (ids: Iterable<number>) =>
  (selection.value = new Set([...ids].filter(isInService)));

export const selectAll = () => select(upTo(turbineCount.value));

/** Caps Lock changes nothing: "Shift+S" needs the Shift key itself. */
export const shortcutOf = (event: KeyboardEvent) => (event.altKey ? "Alt+" : "") + keysOf(event);

const isLetter = (key: string) => /^[a-z]$/i.test(key);

/** On a Mac, Alt makes another character of a letter, so only the key's place tells which it was. */
const keyOf = ({ key, code, altKey }: KeyboardEvent) =>
  altKey && !isLetter(key) && code.startsWith("Key") ? code.slice("Key".length) : key;

function keysOf(event: KeyboardEvent): string {
  const key = keyOf(event);
  if (event.ctrlKey || event.metaKey) return `Ctrl+${isLetter(key) ? key.toUpperCase() : key}`;
  if (!isLetter(key)) return key;
  return event.shiftKey ? `Shift+${key.toUpperCase()}` : key.toLowerCase();
}

/** Letters mean nothing in a field for numbers, so there they are still shortcuts. */
function isTyping({ key, target }: KeyboardEvent): boolean {
  const fields = isLetter(key)
    ? "input:not([type=number]), select, textarea"
    : "input, select, textarea";
  return key !== "Escape" && (target as Element).matches(fields);
}

/** A shortcut belongs to the component that offers its action, and works while that is shown. */
export function useShortcut(
  name: string | undefined,
  act: () => void,
  { overDialogs = false } = {},
) {
  const latest = useRef(act);
  latest.current = act;
  useLayoutEffect(() => {
    function onKeyDown(event: KeyboardEvent) {
      if (shortcutOf(event) !== name || event.repeat || event.defaultPrevented) return;
      if (!event.altKey && isTyping(event)) return;
      if (!overDialogs && document.querySelector("dialog[open]")) return;
      event.preventDefault();
      latest.current();
    }
    addEventListener("keydown", onKeyDown);
    return () => removeEventListener("keydown", onKeyDown);
  }, [name]);
}
