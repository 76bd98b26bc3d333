// The machines behind the turbines: how much redundancy is left, and how well the clocks agree.
import { live_ms, useResource, type Resource } from "../api/resource";
import type { Schema } from "../api/types";
import { count, number, unknown, words } from "../format";
import { Demo } from "../parts/Demo";
import { Grid, type Cell } from "../parts/Grid";
import { Mark, type Severity } from "../parts/Mark";
import { Facts, Figure, Panel } from "../parts/Panel";
import { Table } from "../parts/Table";
import { go } from "../route";
import { Timetable } from "./Timetable";

type Cluster = Schema<"Cluster">;
type Host = Cluster["hosts"][number];

const schedule_period_ms = 60_000;

const severities: Partial<Record<Host["state"], Severity>> = {
  degraded: "medium",
  lost: "medium",
  unknown: "unknown",
};

const microseconds = (value: number | null) => (value === null ? unknown : `${number(value)} µs`);

export function ClusterPage({ host }: { host: number }) {
  const cluster = useResource<Cluster>("/cluster", live_ms);
  const schedule = useResource<Schema<"Schedule">>("/schedule", schedule_period_ms).value;
  const hosts = cluster.value?.hosts ?? [];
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
      {schedule && <Timetable schedule={schedule} host={host} />}
      <aside>
        {hosts[host] && <HostPanel host={hosts[host]} cluster={cluster} />}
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
  const [none = 0, one = 0, two = 0, three] = units_by_whole_replicas;
  return (
    <div class="totals">
      <Panel title="Redundancy" source={cluster}>
        <Figure value={number(three)} unit="units whole">
          <small class="marked">
            {none + one + two > 0 && <Mark severity={none + one > 0 ? "high" : "medium"} />}
            {two} with two replicas, {none + one} with fewer
          </small>
        </Figure>
      </Panel>
      <Panel title="If two hosts fail">
        <Figure value={number(schedule?.worst_pair)} unit="turbines stop">
          <small>at most; one host stops none</small>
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

function cellOf({ host, state, replicas, whole_replicas, leaders }: Host): Cell {
  const severity = severities[state];
  const detail =
    state === "up"
      ? `leads ${leaders} of ${replicas}`
      : state === "degraded"
        ? `${whole_replicas} of ${replicas} whole`
        : state;
  return {
    label: `Host ${host}: ${state}, ${whole_replicas} of ${count(replicas, "replica")} whole`,
    class: `${severity ?? ""} ${state === "lost" || state === "unknown" ? "hatched" : ""}`,
    content: (
      <>
        Host {host}
        {severity && <Mark severity={severity} />}
        <small>{detail}</small>
      </>
    ),
  };
}

function HostPanel({ host, cluster }: Sources & { host: Host }) {
  const severity = severities[host.state];
  return (
    <Panel title={`Host ${host.host}`} source={cluster}>
      <div class="operate">
        <Facts
          of={{
            State: (
              <span class="marked">
                {severity && <Mark severity={severity} />}
                {words(host.state)}
              </span>
            ),
            Address: host.address,
            ...(host.zone && { Zone: host.zone }),
            "Whole replicas": `${host.whole_replicas} of ${host.replicas}`,
            Leaders: host.leaders,
            "Unsure clocks": host.unsure_clocks,
            "Widest clock bound": microseconds(host.clock_bound_us),
            "Clock offset": microseconds(host.clock_offset_us),
            "Failing disks": host.failing_disks,
          }}
        />
        <Demo faults={{ "Stall this host": { fault: "stall_host", host: host.host } }} />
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
