// Who changed what, from what, and at which cycle.
import { useState } from "preact/hooks";
import { searchTrail, wordsOf, type Entry, type FoldedPage } from "../api/audit";
import { slow_poll_ms, useResource } from "../api/resource";
import { ranges } from "../format";
import { no_such_turbine, Search, TurbineInput } from "../parts/Field";
import { Mark, Panel } from "../parts/Panel";
import { Table, type Column } from "../parts/Table";

type Row = Entry & { shown: ReturnType<typeof wordsOf> };

/** A search may read ten thousand entries. */
const search_poll_ms = 15_000;

const subject = ({ turbines = [], shown }: Row) =>
  shown.subject && <span title={ranges(turbines)}>{shown.subject}</span>;

const outcome = ({ outcome, turned_away, shown }: Row) => (
  <>
    <p class="marked">
      {((outcome === "refused" && !turned_away) || outcome === "partial") && (
        <Mark severity="medium" hollow />
      )}
      {(outcome === "unknown" || outcome === "begun") && <Mark severity="unknown" hollow />}
      {shown.outcome}
    </p>
    <p class="muted wrapped">{shown.detail}</p>
  </>
);

const columns: Column<Row>[] = [
  ["Time (UTC)", (row) => row.shown.time],
  ["Cycle", (row) => row.shown.cycle, "number"],
  [
    "Who",
    (row) => <span title={`From ${row.from}, at gateway ${row.gateway}`}>{row.shown.who}</span>,
  ],
  ["Action", (row) => row.shown.action],
  ["Of", subject],
  ["From", (row) => row.shown.before && <p class="wrapped">{row.shown.before}</p>],
  ["To", (row) => row.shown.after && <p class="wrapped">{row.shown.after}</p>],
  ["Outcome", outcome],
];

export function AuditPage() {
  const [filter, setFilter] = useState<{ text: string; turbine?: number | null }>({ text: "" });
  const [pages, setPages] = useState<string[]>([]); // where each page after the first begins
  const { text, turbine } = filter;
  const before = pages.at(-1);
  const source = useResource<FoldedPage>(
    JSON.stringify({ ...filter, before }),
    text ? search_poll_ms : slow_poll_ms,
    0,
    async () => (turbine === null ? { entries: [] } : searchTrail(text, { turbine, before })),
  );
  const { entries, next } = source.value ?? {};
  function narrow(change: Partial<typeof filter>) {
    setFilter((latest) => ({ ...latest, ...change }));
    setPages([]);
  }
  const tools = (
    <>
      <Search label="Search the trail" onSearch={(text) => narrow({ text })} />
      <TurbineInput onChoose={(turbine) => narrow({ turbine })} />
      <button data-repeats disabled={!before} onClick={() => setPages(pages.slice(0, -1))}>
        Newer
      </button>
      <button data-repeats disabled={!next} onClick={() => setPages([...pages, next!])}>
        Older
      </button>
    </>
  );
  const nothing = next ? "Nothing on this page; there may be older entries" : "Nothing";
  return (
    <div class="page audit">
      <Panel title="Audit trail" source={source} tools={tools}>
        <Table
          label="Audit trail"
          rows={entries?.map((it) => ({ ...it, shown: wordsOf(it) }))}
          keyOf={(row) => row.id}
          empty={turbine === null ? no_such_turbine : nothing}
          columns={columns}
        />
      </Panel>
    </div>
  );
}
