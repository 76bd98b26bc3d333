// Pages are named after the "#", so moving between them asks nothing of a gateway that may be dead.
import { signal } from "@preact/signals";

const read = () => location.hash.slice("#/".length).split("/");

/** Such as ["turbine", "7"]. */
export const route = signal(read());
addEventListener("hashchange", () => (route.value = read()));

export const linkTo = (...parts: (string | number)[]) => `#/${parts.join("/")}`;

export function go(...parts: (string | number)[]) {
  location.hash = linkTo(...parts);
  route.value = read(); // at once, so that the very next key acts on the new page
}
