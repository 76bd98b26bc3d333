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

const numbered = /\(.*\)|\b(host|turbine) (\d+)(?![\w-])|(?<=saved at )\[([\d,]+)\]/gis;

/** Brackets may quote a person, so all from the first to the last is left alone. */
const named = (text: string) =>
  text.replace(numbered, (all, kind?: string, id?: string, list?: string) => {
    if (list) return list.split(",").map(Number).map(turbineName).join(", ");
    if (!kind) return all;
    return `${kind} ${(kind.toLowerCase() === "host" ? hostName : turbineName)(Number(id))}`;
  });

/**
 * A gateway's sentence, with names for its numbers. Those count from zero, so "host 2" would be
 * read as ctl-02 and mean ctl-03.
 *
 * A lock's holder and reason may spell out anything, so nothing can tell where they end. From the
 * first place at which one could begin, the sentence stays as it is. An entry of the trail begins
 * in the gateway's own words, and if it has several `turbines`, a key to their numbers follows.
 */
export function withNames(sentence: string, turbines?: readonly number[]) {
  if (!/locked by|holds no lock/i.test(sentence)) return named(sentence);
  if (!turbines) return sentence;
  const own = sentence.match(
    /^(?:request \w+: |\d+ (?:saved|refused|unknown)\b).*?turbine \d+ \w+: /,
  );
  const rest = sentence.slice(own?.[0].length);
  const numbers = new Set(rest.match(/\d+/g));
  const key = turbines
    .filter((id) => turbines.length > 1 && numbers.has(`${id}`) && turbineName(id) !== `${id}`)
    .map((id) => `${id} is ${turbineName(id)}`);
  const note = key.length > 0 ? `. By the gateway's count, turbine ${key.join(", ")}` : "";
  return named(own?.[0] ?? "") + rest + note;
}

/** A gateway of an older build has no names, and then those that are known stay. */
export async function fetchNames() {
  const fetched = await get<typeof names.value>("/names").catch(() => names.value);
  if (JSON.stringify(fetched) !== JSON.stringify(names.value)) names.value = fetched;
}
