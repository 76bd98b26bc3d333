// The machines behind the turbines: how much redundancy is left, how well the clocks agree, each
// host in detail, and the schedule.
import { callOnce, type Schema } from "../api/gateways";
import { hostName, hostNames, turbineName } from "../api/names";
import { fast_poll_ms, useResource, type Resource } from "../api/resource";
import { may } from "../api/session";
import { count, number, unknown, upTo, words } from "../format";
import { go, linkTo } from "../navigation";
import { Demo } from "../orders/Operate";
import { attempt, confirm } from "../parts/Dialog";
import { Grid, type Cell } from "../parts/Grid";
import { Facts, Figure, Mark, Panel, type Severity } from "../parts/Panel";
import { Table } from "../parts/Table";

type Cluster = Schema<"Cluster">;

const schedule_period_ms = 10_000;

export function ClusterPage({ host }: { host: number }) {
  const cluster = useResource<Cluster>("/cluster", fast_poll_ms);
  const schedule = useResource<Schema<"Schedule">>("/schedule", schedule_period_ms).value;
  const fleet = useResource<Schema<"Fleet">>("/hosts", fast_poll_ms).value;
  const hosts = (cluster.value?.hosts ?? []).map((one): Host => ({
    ...fleet?.hosts[one.host],
    ...one,
    failed_link: cluster.value?.networks.find((each) => each.suspect_hosts.includes(one.host))
      ?.network,
  }));
  return (
    <div class="page cluster">
      <Totals cluster={cluster} schedule={schedule} />
      <Panel title="Hosts" source={cluster}>
        <Grid
          label="Hosts"
          class="hosts"
          cells={hosts.map(hostCell)}
          columns={hosts.some((one) => one.replicas >= 100) ? 7 : 10}
          selected={new Set(hosts[host] ? [host] : [])}
          onSelect={([chosen = host]) => go("cluster", chosen)}
        />
      </Panel>
      {schedule && hosts[host] && <SchedulePanel schedule={schedule} host={hosts[host]} />}
      <aside>
        {cluster.value && !hosts[host] && <p class="empty">There is no such host.</p>}
        {hosts[host] && <HostPanel host={hosts[host]} source={cluster} />}
        {!!cluster.value?.networks.length && <Networks cluster={cluster} />}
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
        <Figure value={number(three)} unit="fully redundant units">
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

function Networks({ cluster }: Sources) {
  const state = ({ state, suspect_addresses }: Cluster["networks"][number]) => (
    <span class="marked">
      {state !== "up" && <Mark severity={severities[state]!} />}
      {state === "degraded" ? `Failed at ${suspect_addresses.join(", ")}` : words(state)}
    </span>
  );
  const facts = cluster.value!.networks.map(
    (one) => [`Network ${one.network}`, state(one)] as const,
  );
  return (
    <Panel title="Networks" source={cluster}>
      <div class="operate">
        <Facts of={Object.fromEntries(facts)} />
      </div>
    </Panel>
  );
}

type Host = Schema<"Cluster">["hosts"][number] &
  Partial<Pick<Schema<"Fleet">["hosts"][number], "drained" | "evacuated" | "builds">> & {
    failed_link?: number;
  };

const drain_timeout_ms = 6000;
const hand_back_timeout_ms = 60_000;

const severities: Partial<Record<Host["state"], Severity>> = {
  degraded: "medium",
  lost: "medium",
  unknown: "unknown",
};

const microseconds = (value: number | null) => (value === null ? unknown : `${number(value)} µs`);

const isHeard = ({ state }: Host) => state === "up" || state === "degraded";

const isWhollyDrained = (host: Host) => host.drained === host.replicas + (host.evacuated ?? 0);

function drainOf(host: Host): string | undefined {
  if (!host.drained) return undefined;
  if (!isWhollyDrained(host)) return "partly drained";
  return host.leaders > 0 ? `drained, leads ${host.leaders}` : "drained";
}

/** What a host is used for, unless it is an ordinary host in its planned use. */
function assignmentOf({ role, standing_in_for, replaced_by }: Host): string | undefined {
  if (replaced_by.length) return `replaced by host ${hostNames(replaced_by)}`;
  if (standing_in_for.length) return `stands in for host ${hostNames(standing_in_for)}`;
  return { active: undefined, spare: "idle spare", retired: "retired" }[role];
}

/** What is wrong with a host that still serves all its units. */
function weaknessOf({ failed_link, lacks_headroom, busy_percent }: Host): string | undefined {
  if (failed_link !== undefined) return `no network ${failed_link}`;
  return lacks_headroom ? `${busy_percent}% busy` : undefined;
}

const isGone = ({ role, replicas }: Host) => role === "retired" && replicas === 0;

function severityOf(host: Host): Severity | undefined {
  if (isGone(host)) return undefined;
  if (host.state === "up" && weaknessOf(host)) return "medium";
  return severities[host.state] ?? (host.drained || host.replaced_by.length ? "low" : undefined);
}

function hostSummary(host: Host): string {
  if (isGone(host)) return "retired";
  if (host.replicas === 0 && host.replaced_by.length && !host.drained) {
    return host.state === "up" ? "back, replaced" : `${host.state}, replaced`;
  }
  if (host.state === "up" && host.role === "spare" && !host.drained) {
    return host.replicas ? `for host ${hostNames(host.standing_in_for)}` : "idle";
  }
  if (host.state === "up")
    return weaknessOf(host) ?? drainOf(host) ?? `leads ${host.leaders} of ${host.replicas}`;
  if (host.state === "degraded") return `${host.whole_replicas} of ${host.replicas} replicas`;
  return host.drained ? `${host.state}, drained` : host.state;
}

function hostCell(host: Host): Cell {
  const { state, replicas, whole_replicas } = host;
  const severity = severityOf(host);
  const name = hostName(host.host);
  const reintegrated =
    replicas && `${whole_replicas} of ${count(replicas, "replica")} reintegrated`;
  return {
    label: `Host ${name}: ${[state, weaknessOf(host), assignmentOf(host), reintegrated].filter(Boolean).join(", ")}`,
    class: isGone(host) ? "retired" : `${severity ?? ""} ${isHeard(host) ? "" : "hatched"}`,
    content: (
      <>
        <span class="name">
          {name === `${host.host}` ? `${host.role === "spare" ? "Spare" : "Host"} ${name}` : name}
        </span>
        {severity && <Mark severity={severity} />}
        <small>{hostSummary(host)}</small>
      </>
    ),
  };
}

function HandBack({ host }: { host: Host }) {
  const to = hostNames(host.role === "spare" ? host.standing_in_for : [host.host]);
  const effect = "Each unit moves its replica from the spare, and runs on two for that moment.";
  const offer = () =>
    confirm(`Hand its replicas back to host ${to}?`, { Effect: effect }, () => {
      void attempt(
        `Host ${to} has its replicas back`,
        callOnce("/places/move", {
          method: "POST",
          body: { host: host.host },
          timeout_ms: hand_back_timeout_ms,
        }),
      );
    });
  return <button onClick={offer}>Hand back</button>;
}

function Maintenance({ host: all }: { host: Host }) {
  const { host, drained, evacuated, standing_in_for, replaced_by } = all;
  const offer = (verb: "drain" | "undrain", effect: string, done: string) => () =>
    confirm(`${words(verb)} host ${hostName(host)}?`, { Effect: effect }, () => {
      void attempt(
        done,
        callOnce(`/hosts/${host}/${verb}`, { method: "POST", timeout_ms: drain_timeout_ms }),
      );
    });
  const drain = offer(
    "drain",
    "Other hosts take over its leaders, and any idle spare its replicas. No cycle is missed.",
    `Host ${hostName(host)} is drained, and may be stopped`,
  );
  const undrain = offer(
    "undrain",
    evacuated ? "Its replicas return from the spare." : "Its replicas may lead again.",
    `Host ${hostName(host)} is back in service`,
  );
  return (
    <div class="buttons">
      <button disabled={isWhollyDrained(all)} onClick={drain}>
        Drain
      </button>
      <button disabled={!drained} onClick={undrain}>
        Undrain
      </button>
      {standing_in_for.length + replaced_by.length > 0 && !evacuated && <HandBack host={all} />}
    </div>
  );
}

function HostPanel({ host, source }: { host: Host; source: Resource<unknown> }) {
  const severity = severityOf(host);
  const use = assignmentOf(host);
  const hasReports = isHeard(host) && host.replicas > 0;
  return (
    <Panel title={`Host ${hostName(host.host)}`} source={source}>
      <div class="operate">
        <Facts
          of={{
            State: (
              <span class="marked">
                {severity && <Mark severity={severity} />}
                {[words(host.state), weaknessOf(host), drainOf(host)].filter(Boolean).join(", ")}
              </span>
            ),
            ...(use && { Use: words(use) }),
            ...(hostName(host.host) !== `${host.host}` && { Number: host.host }),
            Address: host.address,
            ...(host.zone && { Zone: host.zone }),
            Build: host.builds?.join(", ") || unknown,
            "Reintegrated replicas": `${host.whole_replicas} of ${host.replicas}`,
            Leaders: host.leaders,
            "Unsynchronized clocks": hasReports ? host.unsure_clocks : unknown,
            "Widest clock bound": microseconds(host.clock_bound_us),
            "Clock offset": microseconds(host.clock_offset_us),
            "Failing disks": hasReports ? host.failing_disks : unknown,
            Load: host.busy_percent === null ? unknown : `${host.busy_percent}% busy`,
          }}
        />
        {may("engineer") && <Maintenance host={host} />}
        {host.replicas > 0 && (
          <Demo faults={{ "Stall this host": { fault: "stall_host", host: host.host } }} />
        )}
      </div>
    </Panel>
  );
}

type Schedule = Schema<"Schedule">;

/** A row for each sender, or more than one where its slots overlap. */
function rowsOf(slots: Schedule["slots"]) {
  const rows: { sender: string; slots: Schedule["slots"] }[] = [];
  for (const slot of slots) {
    const row = rows.find(
      (one) => one.sender === slot.sender && one.slots.at(-1)!.to_us <= slot.from_us,
    );
    if (row) row.slots.push(slot);
    else rows.push({ sender: slot.sender, slots: [slot] });
  }
  const senders = rows.map((row) => row.sender);
  return rows.sort((a, b) => senders.indexOf(a.sender) - senders.indexOf(b.sender));
}

const most_units_listed = 10;

function Units({ units }: Pick<Schedule, "units">) {
  const unlisted = units.length - most_units_listed;
  return (
    <span class="units">
      {units.slice(0, most_units_listed).map(({ turbine }) => (
        <a href={linkTo("turbine", turbine)}>{turbineName(turbine)}</a>
      ))}
      {unlisted > 0 && `+${number(unlisted)}`}
    </span>
  );
}

/** Who sends what in each slot of a cycle, and when each unit's cycle begins. */
function SchedulePanel({ schedule, host }: { schedule: Schedule; host: Host }) {
  const { cycle_us, slot_us, units } = schedule;
  const starts_us = upTo(Math.round(cycle_us / slot_us)).map((slot) => slot * slot_us);
  const column = (at_us: number) => 2 + Math.floor(at_us / slot_us);
  const rows = rowsOf(schedule.slots);
  const byColumn: Schedule["units"][] = [];
  for (const unit of units) (byColumn[column(unit.phase_us)] ??= []).push(unit);
  const beginning = (at_us: number) => byColumn[column(at_us)] ?? [];
  const own = new Set(host.turbines);
  return (
    <Panel title="Schedule" class="schedule" tools={`One cycle of ${number(cycle_us, 0, 1000)} ms`}>
      <div class="slots" style={{ "--slots": starts_us.length }}>
        <div class="times">
          <h3>From its sample</h3>
          {starts_us.map((at_us) => (
            <span>{at_us / 1000} ms</span>
          ))}
        </div>
        {rows.map(({ sender, slots }, index) => (
          <div>
            <h3>{rows[index - 1]?.sender !== sender && words(sender)}</h3>
            {slots.map(({ message, task, receivers, from_us, to_us }) => (
              <span
                class="slot"
                style={{ gridColumn: `${column(from_us)} / ${column(to_us)}` }}
                title={`${words(task)}; to ${receivers}`}
              >
                {message.replace(/^\w+ report/, "report")}
              </span>
            ))}
          </div>
        ))}
        <div class="phases">
          <h3>Units by phase</h3>
          {starts_us.map((at_us) => (
            <span>{beginning(at_us).length}</span>
          ))}
        </div>
        <div>
          <h3>Those on host {hostName(host.host)}</h3>
          {starts_us.map((at_us) => (
            <Units units={beginning(at_us).filter((unit) => own.has(unit.turbine))} />
          ))}
        </div>
      </div>
    </Panel>
  );
}
