// The three replicas of one turbine: who leads, and what ails any of them.
import type { Resource } from "../api/resource";
import type { Got, Schema } from "../api/types";
import { number, unknown, words } from "../format";
import { Mark } from "../parts/Mark";
import { Panel } from "../parts/Panel";
import { Table } from "../parts/Table";
import { linkTo } from "../route";

export type Unit = Got<"/api/v1/turbines/{turbine}">;

function troubleOf(replica: Schema<"Replica">): string | undefined {
  if (replica.stale) return "Not heard";
  if (replica.refused === "other_format") return "Lacks the format";
  if (replica.refused) return "Lacks the law";
  if (replica.disk_failing) return "Disk failing";
  if (!replica.clock_sure) return "Clock unsure";
  return replica.whole ? undefined : "Catching up";
}

export function Replicas({ unit }: { unit: Resource<Unit> }) {
  function health(replica: Schema<"Replica">) {
    const trouble = troubleOf(replica);
    return (
      <span class="marked">
        {trouble && <Mark severity="medium" />}
        {trouble ?? "Whole"}
        {replica.drained && ", drained"}
      </span>
    );
  }
  return (
    <Panel
      title="Replicas"
      class="replicas"
      source={unit}
      tools="Each hash is of the cycle beside it"
    >
      <Table
        label="Replicas"
        rows={unit.value?.replicas}
        columns={[
          ["Replica", (one) => one.replica],
          [
            "Host",
            (one) => (
              <>
                <a href={linkTo("cluster", one.host)}>Host {one.host}</a>
                {one.host !== one.planned_host && `, for ${one.planned_host}`}
              </>
            ),
          ],
          [
            "Role",
            (one) =>
              one.role === "leading" ? <strong>Leading</strong> : words(one.role ?? unknown),
          ],
          ["Health", health],
          ["Epoch", (one) => number(one.epoch), "number"],
          ["Decided cycle", (one) => number(one.decided_cycle), "number"],
          ["State hash", (one) => <code>{one.hash ?? unknown}</code>],
          [
            "Clock bound",
            (one) => (one.clock_sure ? `± ${number(one.clock_bound_us)} µs` : unknown),
            "number",
          ],
        ]}
      />
    </Panel>
  );
}
