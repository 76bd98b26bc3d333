// The audit trail in an operator's words, and the search of those words. A gateway stores numbers
// and field names, so only the console can tell whether an entry shows "A07", "stop" or "300 kW".
import { count, dateAndTime, number, turbinesInBrief, words } from "../format";
import { describeExportOrder, describeValues, type ExportValues } from "../orders/wording";
import { get, query, type GetBody, type Schema } from "./gateways";
import { hostName, turbineName, withNames } from "./names";

export type Entry = Schema<"AuditEntry"> & { times: number };
type Page = GetBody<"/api/v1/audit">;
export type FoldedPage = Omit<Page, "entries"> & { entries: Entry[] };

/** One copy that was saved outweighs another that then found nothing to do. */
const byWeight: readonly Entry["outcome"][] = ["refused", "unknown", "partial", "done", "saved"];

function together(one: Entry, other: Entry): Entry {
  const times = one.times + other.times;
  const best = byWeight.indexOf(one.outcome) > byWeight.indexOf(other.outcome) ? one : other;
  const rest = best === one ? other : one;
  // Each may have reached turbines that the other did not.
  if (best.outcome !== "partial" || rest.outcome !== "partial") return { ...best, times };
  const details = new Set([best, rest].flatMap(({ detail = "" }) => detail.split(". Also ")));
  return { ...best, times, detail: [...details].join(". Also ") };
}

/** A request that went to two gateways is in the trail twice, and must not look like two changes. */
export function withRepeatsFolded(entries: readonly Schema<"AuditEntry">[]): Entry[] {
  const folded = new Map<string, Entry>();
  for (const entry of entries) {
    const { id, who, action, turbines, detail, after } = entry;
    const request = detail?.match(/^request (?!0+:)(\w+):/)?.[1];
    const key = request ? JSON.stringify([request, who, action, turbines, after]) : id;
    const [later, copy] = [folded.get(key), { ...entry, times: 1 }];
    folded.set(key, later ? together(later, copy) : copy);
  }
  return [...folded.values()];
}

const values_shown = 4;

function describeField([name, value]: [string, unknown]): string {
  if (name === "host" && typeof value === "number") return `host: ${hostName(value)}`;
  if (name === "turbine" && typeof value === "number") return `turbine: ${turbineName(value)}`;
  if (name === "expires_utc_ms" && typeof value === "number")
    return `expires: ${dateAndTime(value)}`;
  return `${withNames(name.replace("on_host_", "on host "))}: ${describe(value)}`;
}

/**
 * An entry's values may be of any shape. Setpoints get their units, and the rest is spelled out.
 */
function describe(value: unknown): string {
  if (value === null || typeof value !== "object") return `${value ?? ""}`;
  if (Array.isArray(value)) {
    const kinds = [...new Set(value.map(describe))].filter(Boolean);
    const rest = kinds.splice(values_shown);
    return kinds.join(" / ") + (rest.length > 0 ? ` and ${count(rest.length, "other")}` : "");
  }
  if ("export_limit_w" in value) return describeExportOrder(value as ExportValues);
  return describeValues(value) || Object.entries(value).map(describeField).join(", ");
}

/** A token acts for its account, and a gateway gives its name after the address. */
function whoMade({ who, from = "" }: Entry): string {
  const token = from.match(/^\S* with token (.*)$/s)?.[1];
  return token === undefined ? who : `${who}, by token ${token}`;
}

function outcomeOf({ outcome, turned_away, gateway }: Entry): string {
  if (turned_away) return `Gateway ${gateway} passed over this copy; another may have taken it`;
  return outcome === "begun" ? "Begun; no outcome on record" : words(outcome);
}

/** Each of an entry's cells. */
export const wordsOf = (entry: Entry) => ({
  time: dateAndTime(entry.utc_ms),
  cycle: number(entry.cycle),
  who: whoMade(entry),
  action: words(entry.action.replace(".", ": ")),
  subject: entry.turbines?.length
    ? turbinesInBrief(entry.turbines)
    : withNames(entry.subject ?? ""),
  before: describe(entry.before),
  after: describe(entry.after),
  outcome: outcomeOf(entry) + (entry.times > 1 ? `; sent ${entry.times} times` : ""),
  detail: withNames(entry.detail ?? "", entry.turbines),
});

const inOneCase = (text: string) => text.normalize("NFKC").toLowerCase();

/** Whether it has every word. "A01–A20" has "A07", and a cycle is found without its commas. */
function matches(entry: Entry, search: string): boolean {
  const implied = [entry.from, entry.cycle, entry.action, entry.turbines?.map(turbineName)];
  const text = inOneCase([...Object.values(wordsOf(entry)), ...implied].join(" "));
  return inOneCase(search)
    .split(/\s+/)
    .every((word) => text.includes(word));
}

const entries_wanted = 100;
const entries_per_call = 1000;
const calls_per_search = 10;

/** The trail may hold years, so a search reads a bounded part, and `next` says where it ended. */
export async function searchTrail(
  search: string,
  { turbine, before }: { turbine?: number; before?: string },
): Promise<FoldedPage> {
  const limit = search ? entries_per_call : undefined;
  const verdicts = new Map<string, boolean>(); // so that no entry is put into words twice
  function isFound(entry: Entry) {
    const key = `${entry.id} ${entry.times}`;
    if (!verdicts.has(key)) verdicts.set(key, matches(entry, search));
    return verdicts.get(key);
  }
  let read: Page = { entries: [], next: before };
  for (let calls = 1; ; calls++) {
    const page = await get<Page>(`/audit${query({ turbine, before: read.next, limit })}`);
    read = { ...read, ...page, entries: [...read.entries, ...page.entries], next: page.next };
    const entries = withRepeatsFolded(read.entries).filter(isFound);
    const isEnough = !search || entries.length >= entries_wanted || calls === calls_per_search;
    if (isEnough || !page.next) return { ...read, entries };
  }
}
