// What the config calls the turbines and hosts. One without a name is shown by its number.
import { signal } from "@preact/signals";
import { get, type GetBody } from "./gateways";

const names = signal<GetBody<"/api/v1/names">>({ turbines: [], hosts: [] });

export const turbineName = (id: number) => names.value.turbines[id] ?? `${id}`;
export const hostName = (id: number) => names.value.hosts[id] ?? `${id}`;
export const hostNames = (ids: readonly number[]) => ids.map(hostName).join(", ");

/** The turbine with this name, in any case, or with this number. */
export function turbineCalled(typed: string, count: number): number | undefined {
  const word = typed.trim().toLowerCase();
  const id = /^\d+$/.test(word)
    ? Number(word)
    : names.value.turbines.findIndex((name) => name?.toLowerCase() === word);
  return id >= 0 && id < count ? id : undefined;
}

/** A gateway of an older build has no names, and then those that are known stay. */
export async function fetchNames() {
  const fetched = await get<typeof names.value>("/names").catch(() => names.value);
  if (JSON.stringify(fetched) !== JSON.stringify(names.value)) names.value = fetched;
}
