// One turbine: its trends lined up with its events, and the three replicas that control it.
import { useLayoutEffect, useState } from "preact/hooks";
import { callOnce, type GetBody, type Schema } from "../api/gateways";
import { turbineCount, utc_ms } from "../api/live";
import { hostName, turbineName } from "../api/names";
import { fast_poll_ms, poll_ms, useResource, type Resource } from "../api/resource";
import { may } from "../api/session";
import { stateOf, stopCauses, turbines, typeOf, types } from "../api/turbines";
import {
  count,
  dateAndTime,
  dateOf,
  number,
  placeOf,
  timeOfDay,
  timeSeenFrom,
  unknown,
  upTo,
  words,
} from "../format";
import { go, linkTo, openTurbine, useShortcut } from "../navigation";
import { Changes } from "../orders/Changes";
import { Locks } from "../orders/Locks";
import { Demo, Operate, StopButton } from "../orders/Operate";
import { describeRevision, describeValues } from "../orders/wording";
import { attempt, confirm } from "../parts/Dialog";
import { Choice, Mark, Panel, type Severity } from "../parts/Panel";
import { timesOf } from "../parts/Plot";
import { SignalHistory } from "../parts/SignalHistory";
import { Signals, views as basicViews } from "../parts/Signals";
import { Table } from "../parts/Table";
import { Trends } from "../parts/Trends";

type Event = Schema<"Event">;
type History = Resource<Schema<"TurbineHistory">>;

const views = { ...basicViews, "Their past": "signal history" };
const spans_s = { "1 min": 60, "10 min": 600, "1 h": 3600, "12 h": 43_200, "7 d": 604_800 };
const ticks_s = [10, 120, 600, 7200, 86_400];
const most_ticks = 7;

const eventTexts: Record<Event["kind"], (event: Event) => string> = {
  leader: (event) => `Replica ${event.replica} leads, in epoch ${event.epoch}`,
  missed: (event) => `${count(event.count ?? 1, "cycle")} missed`,
  setpoint: describeRevision,
  law: (event) => `Control law: ${words(event.law!).toLowerCase()}`,
  stop: (event) => `Safe stop: ${event.reason ?? stopCauses[event.cause!]}`,
  restart: () => "Restarted",
  ride_through: (event) => `${count(event.count ?? 1, "stop")} ridden through`,
  deputy: (event) => `${count(event.count ?? 1, "command")} from a deputy`,
  moved: (event) =>
    `Replica ${event.replica} moved from host ${hostName(event.from_host!)} to ${hostName(event.host!)}`,
};
const eventSeverities: Partial<Record<Event["kind"], Severity>> = {
  missed: "medium",
  ride_through: "medium",
  stop: "high",
};

export function TurbinePage({ id }: { id: number }) {
  const [span_s, setSpan] = useState(spans_s["1 min"]);
  const history: History = useResource(`/turbines/${id}/history?last_s=${span_s}`, poll_ms);
  const unit = useResource<Unit>(`/turbines/${id}`, fast_poll_ms);
  const [view, setView] = useState(views.Trends);
  const { inputs = [], outputs = [] } = (!unit.stale && unit.value) || {};
  const viewChoice = (inputs.length > 0 || view !== views.Trends) && (
    <Choice label="View" options={views} value={view} onChange={setView} />
  );
  useLayoutEffect(() => void (openTurbine.value = id), [id]);
  return (
    <div class="page turbine">
      <Heading id={id} unit={unit.stale ? undefined : unit.value} />
      {view === views["Their past"] ? (
        <SignalHistory id={id} tools={viewChoice} />
      ) : view === views.Signals ? (
        <Panel title="Signals" class="history" source={unit} tools={viewChoice}>
          <Signals signals={[...inputs, ...outputs]} />
        </Panel>
      ) : (
        <Panel
          title="Trends"
          class="history"
          source={history}
          tools={
            <>
              <a href={linkTo("recordings", id)}>Every cycle</a>
              <Choice label="Span" options={spans_s} value={span_s} onChange={setSpan} />
              {viewChoice}
            </>
          }
        >
          {history.value && <TurbineTrends id={id} history={history.value} span_s={span_s} />}
        </Panel>
      )}
      <Replicas unit={unit} />
      <aside>
        <Setpoints id={id} hold={unit.value?.hold} advice={unit.value?.stop?.advice} />
        <Locks id={id} unit={unit} />
        <Events id={id} history={history} />
        <Changes />
      </aside>
    </div>
  );
}

function Heading({ id, unit }: { id: number; unit?: Unit }) {
  const turbine = turbines.value[id]!;
  const { label, severity } = stateOf(turbine);
  const neighbour = (step: number) => () =>
    go("turbine", (id + step + turbineCount.value) % turbineCount.value);
  useShortcut("[", neighbour(-1));
  useShortcut("]", neighbour(1));
  return (
    <div class="heading">
      <button data-repeats aria-label="Previous turbine" onClick={neighbour(-1)}>
        ‹
      </button>
      <button data-repeats aria-label="Next turbine" onClick={neighbour(1)}>
        ›
      </button>
      <h1>Turbine {turbineName(id)}</h1>
      {turbineName(id) !== `${id}` && <small>number {id}</small>}
      {types.value.length > 1 && <small data-testid="type">type {typeOf(id)?.name}</small>}
      <span class={`marked state ${severity ?? ""}`} data-testid="state">
        {severity && <Mark severity={severity} />}
        {label}
        {turbine.stop && `: ${unit?.stop?.reason ?? stopCauses[turbine.stop.cause]}`}
        {turbine.stop && unit?.earlier_cause && `; before that, ${stopCauses[unit.earlier_cause]}`}
      </span>
      {turbine.stop && <a href={linkTo("stop", `${id}-${turbine.stop.since}`)}>Recording</a>}
      {!turbine.stop && unit?.released_stops !== undefined && (
        <span class="marked muted" title="Since the turbine's interface started">
          {unit.stops_often && <Mark severity="medium" />}
          {count(unit.released_stops, "stop")} ridden through ·{" "}
          {count(unit.deputy_commands ?? 0, "deputy command")}
        </span>
      )}
      {unit?.types_differ && (
        <span class="marked">
          <Mark severity="medium" />
          Its machines have different types for it
        </span>
      )}
      {unit?.faults && (
        <span class="marked">
          <Mark severity="high" />
          Reports {unit.faults.join(", ")}
        </span>
      )}
      {unit?.disk_failing && (
        <span class="marked">
          <Mark severity="medium" />
          The plant's disk is failing
        </span>
      )}
      {unit?.law && (
        <a href={linkTo("control")} title="Its control law" data-testid="law">
          {words(unit.law)}
          {unit.law_fault && `: ${words(unit.law_fault).toLowerCase()}`}
        </a>
      )}
      <Demo
        faults={{
          "Kill the leader": { fault: "kill_leader", turbine: id },
          "Lose two replicas": { fault: "lose_two_replicas", turbine: id },
        }}
      />
    </div>
  );
}

function TurbineTrends(props: { id: number; history: Schema<"TurbineHistory">; span_s: number }) {
  const { history, span_s } = props;
  const { events } = history;
  const { x, span } = timesOf(history);
  const tick_ms = 1000 * ticks_s.find((tick_s) => span_s / tick_s <= most_ticks)!;
  const strip = (label: string, ...kinds: Event["kind"][]) => ({
    label,
    marks: events
      .filter((event) => kinds.includes(event.kind))
      .map((event) => ({
        at: placeOf(event),
        text: eventTexts[event.kind](event),
        severity: eventSeverities[event.kind],
      })),
  });
  return (
    <Trends
      turbine={props.id}
      {...{ x, span }}
      measured={history}
      ordered={{ power_w: { name: "limit", values: history.power_limit_w } }}
      readings={turbines.value[props.id]!}
      rules={events.filter(({ kind }) => kind !== "setpoint" && kind !== "deputy").map(placeOf)}
      strips={[
        strip("Leader changes, moves", "leader", "moved"),
        strip("Missed cycles, stops", "missed", "ride_through", "stop"),
        strip("Deputy commands", "deputy"),
        strip("Orders", "setpoint", "restart", "law"),
      ]}
      ticks={upTo(most_ticks + 1, Math.ceil(span[0] / tick_ms)).map((n) => n * tick_ms)}
      tickLabel={span_s > spans_s["12 h"] ? (at) => dateAndTime(at).slice(5, 16) : timeOfDay}
    />
  );
}

function Setpoints({ id, hold, advice }: { id: number; hold: Unit["hold"]; advice?: string }) {
  const turbine = turbines.value[id]!;
  return (
    <Panel title="Setpoints" tools={`Revision ${number(turbine.revision)}`}>
      {hold ? <BlockedColdStart id={id} hold={hold} /> : <Operate chosen={[turbine]} />}
      {turbine.stop && advice && <p class="advice">{advice}</p>}
    </Panel>
  );
}

function BlockedColdStart({ id, hold }: { id: number; hold: NonNullable<Unit["hold"]> }) {
  const { formation, revision, reason } = hold;
  const why = {
    replica_missing: "a replica is missing",
    setpoints_lost: "saved setpoints were lost",
    disks_disagree: "the disk that seems newest may be an old copy, which should be emptied",
  }[reason];
  const facts = {
    "Starts from": `${describeValues(hold)} (revision ${revision})`,
    Risk: "Newer setpoints may have been saved. Only witnessed locks, stops and lower limits are kept.",
  };
  const force = () =>
    attempt(
      `A cold start of turbine ${turbineName(id)} is ordered`,
      callOnce(`/turbines/${id}/reform`, {
        method: "POST",
        body: { formation, revision },
      }),
    );
  return (
    <div class="operate">
      <p>
        The unit has restarted, and its cold start is blocked because {why}. The newest setpoints
        available are <strong>{describeValues(hold)}</strong>.
      </p>
      {may("engineer") ? (
        <button
          onClick={() => confirm(`Force a cold start of turbine ${turbineName(id)}?`, facts, force)}
        >
          Force a cold start
        </button>
      ) : (
        <p class="muted">An engineer can force a cold start.</p>
      )}
      {may("operator") && <StopButton turbine={id} />}
    </div>
  );
}

function Events({ id, history }: { id: number; history: History }) {
  const events = history.value?.events.slice(-100).reverse();
  const hasMore = history.value?.events.length !== events?.length;
  return (
    <Panel title="Events" class="events" source={history}>
      {events?.length === 0 && <p class="empty">None in this span</p>}
      <ul class="log">
        {events?.map((event) => (
          <li title={`Cycle ${number(event.cycle)}, ${dateOf(event)}`}>
            <time>
              {event.utc_ms === null ? unknown : timeSeenFrom(utc_ms.peek(), event.utc_ms)}
            </time>
            {event.kind === "stop" ? (
              <a href={linkTo("stop", `${id}-${event.cycle}`)}>{eventTexts.stop(event)}</a>
            ) : (
              eventTexts[event.kind](event)
            )}
          </li>
        ))}
      </ul>
      {hasMore && <p class="empty">Earlier ones are left out</p>}
    </Panel>
  );
}

type Unit = GetBody<"/api/v1/turbines/{turbine}">;

function problemOf(replica: Schema<"Replica">): string | undefined {
  if (replica.stale) return "Not heard";
  if (replica.refused === "other_format") return "Lacks the format";
  if (replica.refused) return "Lacks the law";
  if (replica.disk_failing) return "Disk failing";
  if (!replica.clock_sure) return "Unsynchronized";
  return replica.whole ? undefined : "Reintegrating";
}

function Replicas({ unit }: { unit: Resource<Unit> }) {
  function health(replica: Schema<"Replica">) {
    const problem = problemOf(replica);
    return (
      <span class="marked">
        {problem && <Mark severity="medium" />}
        {problem ?? "Reintegrated"}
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
                <a href={linkTo("cluster", one.host)}>Host {hostName(one.host)}</a>
                {one.host !== one.planned_host && `, for ${hostName(one.planned_host)}`}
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
