// What one shift leaves for the next.
import { useState } from "preact/hooks";
import { query, type GetBody, type Schema } from "../api/gateways";
import { turbineName } from "../api/names";
import { slow_poll_ms, useResource } from "../api/resource";
import { dateAndTime } from "../format";
import { linkTo } from "../navigation";
import { no_such_turbine, Search, TurbineInput } from "../parts/Field";
import { Panel } from "../parts/Panel";
import { Table } from "../parts/Table";
import { NewEntry } from "./LogbookEntryForm";

const subject = ({ turbine }: Schema<"LogbookEntry">) =>
  turbine !== undefined && <a href={linkTo("turbine", turbine)}>{turbineName(turbine)}</a>;

export function LogbookPage() {
  const [filter, setFilter] = useState<{ search?: string; turbine?: number | null }>({});
  const [pages, setPages] = useState<string[]>([]); // the last entry of each newer page
  const source = useResource<GetBody<"/api/v1/logbook">>(
    `/logbook${query({ ...filter, turbine: filter.turbine ?? undefined, before: pages.at(-1) })}`,
    slow_poll_ms,
  );
  const isUnknown = filter.turbine === null;
  const { entries, more } = isUnknown ? { entries: [], more: false } : (source.value ?? {});
  function narrow(change: typeof filter) {
    setFilter((latest) => ({ ...latest, ...change }));
    setPages([]);
  }
  const tools = (
    <>
      <Search label="Search the logbook" onSearch={(search) => narrow({ search })} />
      <TurbineInput onChoose={(turbine) => narrow({ turbine })} />
      <button
        data-repeats
        disabled={pages.length === 0}
        onClick={() => setPages(pages.slice(0, -1))}
      >
        Newer
      </button>
      <button
        data-repeats
        disabled={!more}
        onClick={() => setPages([...pages, entries!.at(-1)!.id])}
      >
        Older
      </button>
    </>
  );
  return (
    <div class="page logbook">
      <Panel title="Logbook" source={source} tools={tools}>
        <Table
          label="Logbook"
          rows={entries}
          keyOf={(entry) => entry.id}
          empty={isUnknown ? no_such_turbine : "No entries"}
          columns={[
            ["Time (UTC)", (entry) => dateAndTime(entry.utc_ms)],
            ["Author", (entry) => entry.author],
            ["Turbine", subject],
            ["Entry", (entry) => entry.text, "wide"],
          ]}
        />
      </Panel>
      <aside>
        <NewEntry />
      </aside>
    </div>
  );
}
