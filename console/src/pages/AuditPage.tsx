// Who changed what, from what, and at which cycle.
import { useState } from "preact/hooks";
import { query, type GetBody, type Schema } from "../api/gateways";
import { slow_poll_ms, useResource } from "../api/resource";
import { count, dateAndTime, number, ranges, turbinesInBrief, words } from "../format";
import { describeExportOrder, describeValues, type ExportValues } from "../orders/wording";
import { Search, TurbineInput } from "../parts/Field";
import { Mark, Panel } from "../parts/Panel";
import { Table } from "../parts/Table";

type Entry = Schema<"AuditEntry"> & { times: number };

/**
 * A request that went to two gateways is in the trail twice, and must not look like two changes.
 */
function withRepeatsFolded(entries: readonly Schema<"AuditEntry">[]): Entry[] {
  const folded = new Map<string, Entry>();
  for (const entry of entries) {
    const { id, who, cycle, detail, after } = entry;
    const key = detail?.startsWith("request ") ? JSON.stringify([who, cycle, detail, after]) : id;
    folded.set(key, { ...entry, times: (folded.get(key)?.times ?? 0) + 1 });
  }
  return [...folded.values()];
}

const values_shown = 4;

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
  const spelled = () => Object.entries(value).map(([name, inner]) => `${name}: ${describe(inner)}`);
  return describeValues(value) || spelled().join(", ");
}

const subject = ({ turbines, subject }: Entry) =>
  turbines?.length ? <span title={ranges(turbines)}>{turbinesInBrief(turbines)}</span> : subject;

const outcome = ({ outcome, detail, times }: Entry) => (
  <>
    <p class="marked">
      {(outcome === "refused" || outcome === "partial") && <Mark severity="medium" hollow />}
      {(outcome === "unknown" || outcome === "begun") && <Mark severity="unknown" hollow />}
      {outcome === "begun" ? "Begun; no outcome on record" : words(outcome)}
      {times > 1 && `; sent ${times} times`}
    </p>
    <p class="muted wrapped">{detail}</p>
  </>
);

export function AuditPage() {
  const [filter, setFilter] = useState({ text: "", turbine: "" });
  const [pages, setPages] = useState<string[]>([]); // where each page after the first begins
  const source = useResource<GetBody<"/api/v1/audit">>(
    `/audit${query({ ...filter, before: pages.at(-1) })}`,
    slow_poll_ms,
  );
  const next = source.value?.next;
  function narrow(change: Partial<typeof filter>) {
    setFilter({ ...filter, ...change });
    setPages([]);
  }
  const tools = (
    <>
      <Search label="Search the trail" onSearch={(text) => narrow({ text })} />
      <TurbineInput onChoose={(id) => narrow({ turbine: `${id ?? ""}` })} />
      <button disabled={pages.length === 0} onClick={() => setPages(pages.slice(0, -1))}>
        Newer
      </button>
      <button disabled={!next} onClick={() => setPages([...pages, next!])}>
        Older
      </button>
    </>
  );
  return (
    <div class="page">
      <Panel title="Audit trail" source={source} tools={tools}>
        <Table
          label="Audit trail"
          rows={source.value && withRepeatsFolded(source.value.entries)}
          keyOf={(entry) => entry.id}
          empty={next ? "Nothing on this page; there may be older entries" : "Nothing"}
          columns={[
            ["Time (UTC)", (entry) => dateAndTime(entry.utc_ms)],
            ["Cycle", (entry) => number(entry.cycle), "number"],
            [
              "Who",
              (entry) => (
                <span title={`From ${entry.from}, at gateway ${entry.gateway}`}>{entry.who}</span>
              ),
            ],
            ["Action", (entry) => words(entry.action.replace(".", ": "))],
            ["Of", subject],
            ["From", (entry) => <p class="wrapped">{describe(entry.before)}</p>],
            ["To", (entry) => <p class="wrapped">{describe(entry.after)}</p>],
            ["Outcome", outcome],
          ]}
        />
      </Panel>
    </div>
  );
}
