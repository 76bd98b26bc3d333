// What became of each change, and of each turbine in it.
import { useState } from "preact/hooks";
import { utc_ms } from "../api/live";
import { turbineName } from "../api/names";
import { count, number, timeSeenFrom, turbinesInBrief } from "../format";
import { Dialog } from "../parts/Dialog";
import { Mark, Panel } from "../parts/Panel";
import { Table } from "../parts/Table";
import { changes, type Change } from "./orders";
import { describeValues, groupsOf, verdictOn, type Verdict } from "./wording";

const groups_shown = 3;

export function Changes() {
  const [opened, open] = useState<number>();
  const inDetail = changes.value.find((change) => change.key === opened);
  return (
    <Panel title="Your changes" class="changes">
      {changes.value.length === 0 && <p class="empty">None since you logged in</p>}
      <ul class="entries" aria-live="polite">
        {changes.value.map((change) => (
          <li key={change.key} data-change={change.key}>
            <button onClick={() => open(change.key)}>
              <strong>{change.title}</strong>
              <time>{timeSeenFrom(utc_ms.peek(), change.utc_ms)}</time>
              <span class="muted">{turbinesInBrief(change.turbines)}</span>
              <Summary change={change} />
            </button>
          </li>
        ))}
      </ul>
      {inDetail && <Detail change={inDetail} onClose={() => open(undefined)} />}
    </Panel>
  );
}

function VerdictText({ severity, text }: Verdict) {
  return (
    <span class="marked">
      {severity && <Mark severity={severity} />}
      {text}
    </span>
  );
}

function Summary({ change }: { change: Change }) {
  if (!change.outcomes) return <VerdictText text="Pending…" />;
  const groups = groupsOf(change.outcomes);
  const share = (turbines: number[]) => (groups.length > 1 ? `${number(turbines.length)} × ` : "");
  return (
    <>
      {groups.slice(0, groups_shown).map(({ severity, text, turbines }) => (
        <VerdictText severity={severity} text={share(turbines) + text} />
      ))}
      {groups.length > groups_shown && (
        <VerdictText text={`and ${count(groups.length - groups_shown, "other outcome")}`} />
      )}
    </>
  );
}

function Detail({ change, onClose }: { change: Change; onClose: () => void }) {
  const failuresFirst = [...(change.outcomes ?? [])].sort(
    (a, b) => Number(a.outcome === "saved") - Number(b.outcome === "saved"),
  );
  return (
    <Dialog title={`${change.title} · ${turbinesInBrief(change.turbines)}`} onClose={onClose}>
      <Table
        label="The outcome at each turbine"
        rows={failuresFirst}
        empty="Pending…"
        columns={[
          ["Turbine", (one) => turbineName(one.turbine), "number"],
          ["Outcome", (one) => <VerdictText {...verdictOn(one)} />],
          ["Before", (one) => one.previous && describeValues(one.previous)],
          ["Revision", (one) => one.revision, "number"],
        ]}
      />
    </Dialog>
  );
}
