// The machines behind the turbines: how much redundancy is left, and how well the clocks agree.
import { live_ms, useResource, type Resource } from "../api/resource";
import type { Schema } from "../api/types";
import { number } from "../format";
import { Grid } from "../parts/Grid";
import { Mark } from "../parts/Mark";
import { Facts, Figure, Panel } from "../parts/Panel";
import { Table } from "../parts/Table";
import { go } from "../route";
import { cellOf, HostPanel, type Host } from "./Host";
import { Timetable } from "./Timetable";

type Cluster = Schema<"Cluster">;

const schedule_period_ms = 10_000;

export function ClusterPage({ host }: { host: number }) {
  const cluster = useResource<Cluster>("/cluster", live_ms);
  const schedule = useResource<Schema<"Schedule">>("/schedule", schedule_period_ms).value;
  const fleet = useResource<Schema<"Fleet">>("/hosts", live_ms).value;
  const hosts = (cluster.value?.hosts ?? []).map((one): Host => ({
    ...fleet?.hosts[one.host],
    ...one,
  }));
  return (
    <div class="page cluster">
      <Totals cluster={cluster} schedule={schedule} />
      <Panel title="Hosts" source={cluster}>
        <Grid
          label="Hosts"
          class="hosts"
          cells={hosts.map(cellOf)}
          columns={10}
          selected={new Set([host])}
          onSelect={([chosen = host]) => go("cluster", chosen)}
        />
      </Panel>
      {schedule && hosts[host] && <Timetable schedule={schedule} host={hosts[host]} />}
      <aside>
        {hosts[host] && <HostPanel host={hosts[host]} source={cluster} />}
        <WithoutMajority cluster={cluster} />
        <Gateways cluster={cluster} schedule={schedule} />
      </aside>
    </div>
  );
}

interface Sources {
  cluster: Resource<Cluster>;
  schedule?: Schema<"Schedule">;
}

function Totals({ cluster, schedule }: Sources) {
  const {
    units_by_whole_replicas = [],
    unit_skew_us,
    array_skew_us,
    clock_bound_us,
  } = cluster.value ?? {};
  const [none = 0, one, two, three] = units_by_whole_replicas;
  const fewer = one === undefined ? undefined : none + one;
  return (
    <div class="totals">
      <Panel title="Redundancy" source={cluster}>
        <Figure value={number(three)} unit="units whole">
          <small class="marked">
            {!!(fewer || two) && <Mark severity={fewer ? "high" : "medium"} />}
            {number(two)} with two replicas, {number(fewer)} with fewer
          </small>
        </Figure>
      </Panel>
      <Panel title="If two hosts fail">
        <Figure value={number(schedule?.worst_pair)} unit="turbines stop">
          <small>{two ? "at most; now one may stop some" : "at most; one alone stops none"}</small>
        </Figure>
      </Panel>
      <Panel title="Skew in a unit" source={cluster}>
        <Figure value={number(unit_skew_us ?? undefined)} unit="µs at most">
          <small>a replica is silent past {number(clock_bound_us)} µs</small>
        </Figure>
      </Panel>
      <Panel title="Skew across the array" source={cluster}>
        <Figure value={number(array_skew_us ?? undefined)} unit="µs">
          <small>estimated by this gateway</small>
        </Figure>
      </Panel>
    </div>
  );
}

function WithoutMajority({ cluster }: Sources) {
  const { horizon_cycles, ride_through_ms } = cluster.value ?? {};
  const facts = {
    Horizon:
      horizon_cycles === 0
        ? "0 cycles: no deputies"
        : `${number(horizon_cycles)} cycles, by a deputy alone`,
    "Ride-through":
      ride_through_ms === 0
        ? "0 ms: every stop latches"
        : `${number(ride_through_ms)} ms, then a stop latches`,
  };
  return (
    <Panel title="Without a majority" source={cluster}>
      <div class="operate">
        <Facts of={facts} />
      </div>
    </Panel>
  );
}

function Gateways({ cluster, schedule }: Sources) {
  const state = ({ self, up }: Cluster["gateways"][number]) => (
    <span class="marked">
      {!up && <Mark severity="medium" />}
      {self ? "In use" : up ? "Ready" : "Lost"}
    </span>
  );
  return (
    <Panel title="Gateways" class="gateways" source={cluster}>
      <Table
        label="Gateways"
        rows={cluster.value?.gateways}
        columns={[
          ["Gateway", (one) => one.gateway],
          ["Address", (one) => schedule?.gateways[one.gateway]?.split(":")[0]],
          ["State", state],
        ]}
      />
    </Panel>
  );
}
