// What the config calls the turbines and hosts. One without a name is shown by its number.
import { signal } from "@preact/signals";
import { get, type GetBody } from "./gateways";

const names = signal<GetBody<"/api/v1/names">>({ turbines: [], hosts: [] });

export const turbineName = (id: number) => names.value.turbines[id] ?? `${id}`;
export const hostName = (id: number) => names.value.hosts[id] ?? `${id}`;
export const hostNames = (ids: readonly number[]) => ids.map(hostName).join(", ");

function idCalled(typed: string, among: readonly (string | null)[], count: number) {
  const word = typed.trim().toLowerCase();
  const id = /^\d+$/.test(word)
    ? Number(word)
    : among.findIndex((name) => !!name && name.toLowerCase() === word);
  return id >= 0 && id < count ? id : undefined;
}

/** The turbine or host with this name, in any case, or with this number. */
export const turbineCalled = (typed: string, count: number) =>
  idCalled(typed, names.value.turbines, count);
export const hostCalled = (typed: string) => idCalled(typed, names.value.hosts, Infinity);

/**
 * What people typed: a lock's holder and reason, which may hold brackets of their own and so end
 * only at the gateway's next clause, and whatever else stands in brackets.
 */
const typed = [
  /locked by .*?(?=; turbine \d+ (?:saved|refused|unknown): |; saved at \[[\d,]+\]$|$)/,
  /(?<=^|turbine \d+ refused: )(?:(?!turbine \d+ refused: ).)* holds no lock on it/,
  /\([^)]*\)/,
];
const numbered = [/\b(host|turbine) (\d+)(?![\w-])/, /(?<=saved at )\[([\d,]+)\]/];
const typedOrNumbered = RegExp([...typed, ...numbered].map((one) => one.source).join("|"), "gi");

/**
 * A gateway's sentence, with names for its numbers. Those count from zero, so "host 2" would be
 * read as ctl-02 and mean ctl-03. What a person typed stays.
 */
export const withNames = (sentence: string) =>
  sentence.replace(typedOrNumbered, (all, kind?: string, id?: string, list?: string) => {
    if (list) return list.split(",").map(Number).map(turbineName).join(", ");
    if (!kind) return all;
    return `${kind} ${(kind.toLowerCase() === "host" ? hostName : turbineName)(Number(id))}`;
  });

/** A gateway of an older build has no names, and then those that are known stay. */
export async function fetchNames() {
  const fetched = await get<typeof names.value>("/names").catch(() => names.value);
  if (JSON.stringify(fetched) !== JSON.stringify(names.value)) names.value = fetched;
}
