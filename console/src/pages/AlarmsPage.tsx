// Alarms, to acknowledge, shelve and search; and the recordings of safe stops.
import { useComputed } from "@preact/signals";
import { useState } from "preact/hooks";
import { callAny, callOnce, query, token, type GetBody, type Schema } from "../api/gateways";
import { newest, utc_ms } from "../api/live";
import { hostName, turbineName } from "../api/names";
import { slow_poll_ms, useResource } from "../api/resource";
import { may } from "../api/session";
import { stopCauses } from "../api/turbines";
import { count, dateAndTime, dateOf, timeSeenFrom, turbinesInBrief, words } from "../format";
import { go, linkTo, selection, useShortcut } from "../navigation";
import { announce, ask, attempt } from "../parts/Dialog";
import { Field, Search } from "../parts/Field";
import { Choice, Mark, Panel } from "../parts/Panel";
import { Table } from "../parts/Table";
import { WebhookPanel } from "./WebhookPanel";

type Alarm = Schema<"Alarm">;

const views = { Current: "current", Shelved: "shelved", History: "all" };
const shelve_durations_s = {
  "1 hour": 3600,
  "15 minutes": 900,
  "8 hours": 28_800,
  "24 hours": 86_400,
};

export function useAlarms(filter: { show?: string; search?: string }) {
  const version = useComputed(() => newest.value?.frame.alarms?.version).value;
  return useResource<GetBody<"/api/v1/alarms">>(`/alarms${query(filter)}`, slow_poll_ms, version);
}

/** An acknowledgement names its occurrence. A late copy of any other could undo what followed. */
function post(alarm: Alarm, action: string, body?: object) {
  const call = action === "acknowledge" ? callAny : callOnce;
  return call(`/alarms/${encodeURIComponent(alarm.id)}/${action}`, { method: "POST", body });
}

// A browser has six connections to a gateway, and an acknowledgement may hold one for seconds while
// it waits for a second disk. So only two are under way at once, or a stop would queue behind them.
const lanes: Promise<unknown>[] = [Promise.resolve(), Promise.resolve()];

function acknowledgeInTurn(alarm: Alarm) {
  const session = token.value;
  const answered = lanes.shift()!.then(() => {
    if (token.value !== session) throw new Error("A session ended with alarms yet to acknowledge");
    return post(alarm, "acknowledge");
  });
  lanes.push(answered.catch(() => {}));
  return answered;
}

function acknowledge(alarms: readonly Alarm[]) {
  if (alarms.length === 0) return;
  const calls = Promise.all(alarms.map(acknowledgeInTurn));
  void attempt(
    `${count(alarms.length, "alarm")} acknowledged`,
    calls.then(([first]) => first!),
  );
}

function shelve(alarm: Alarm) {
  const fields = (
    <>
      <p>{alarm.message}</p>
      <Field label="Reason" name="reason" maxLength={200} />
      <Field label="For" name="for_s" options={shelve_durations_s} />
    </>
  );
  ask("Shelve this alarm?", fields, "Shelve", (form) =>
    announce(
      "Shelved",
      post(alarm, "shelve", { for_s: Number(form.get("for_s")), reason: form.get("reason") }),
    ),
  );
}

export function AlarmsPage() {
  const [show, setShow] = useState(views.Current);
  const [search, setSearch] = useState("");
  const source = useAlarms({ show, search });
  const waiting =
    (may("operator") && source.value?.alarms.filter((one) => !one.acknowledged)) || [];
  useShortcut("a", () => acknowledge(waiting.slice(0, 1)));
  const tools = (
    <>
      <Search label="Search alarms" onSearch={setSearch} />
      <Choice label="Show" options={views} value={show} onChange={setShow} />
      {may("operator") && (
        <button disabled={waiting.length === 0} onClick={() => acknowledge(waiting)}>
          Acknowledge all shown
        </button>
      )}
    </>
  );
  return (
    <div class="page alarms">
      <Panel title="Alarms" source={source} tools={tools}>
        <Table
          label="Alarms"
          rows={source.value?.alarms}
          keyOf={(alarm) => alarm.id}
          empty={search ? "No alarm matches" : "No alarms"}
          columns={[
            ["Priority", priority],
            ["Raised (UTC)", (alarm) => dateAndTime(alarm.raised_utc_ms)],
            ["Alarm", message, "wide"],
            ["See", links],
            ["State", state],
            ["", actions, "actions"],
          ]}
        />
        {source.value?.more && <p class="empty">There are more. Search to narrow the list.</p>}
      </Panel>
      <aside>
        <Stops />
        <WebhookPanel />
      </aside>
    </div>
  );
}

const priority = (alarm: Alarm) => (
  <span class="marked">
    <Mark severity={alarm.priority} hollow={alarm.state !== "unacknowledged"} />
    {words(alarm.priority)}
  </span>
);

const message = ({ message, advice, state }: Alarm) => (
  <>
    <p class={state}>{message}</p>
    <p class="muted">{advice}</p>
  </>
);

function links({ turbines, hosts, stops }: Alarm) {
  function select(event: Event) {
    event.preventDefault();
    selection.value = new Set(turbines);
    if (turbines.length === 1) go("turbine", turbines[0]!);
    else go("array");
  }
  return (
    <p class="links">
      {turbines.length > 0 && (
        <a href={linkTo("array")} onClick={select}>
          {turbinesInBrief(turbines)}
        </a>
      )}
      {hosts.length === 1 && <a href={linkTo("cluster", hosts[0]!)}>Host {hostName(hosts[0]!)}</a>}
      {stops.length === 1 && <a href={linkTo("stop", stops[0]!)}>Recording</a>}
    </p>
  );
}

const state = ({ active, returned_utc_ms, acknowledged, shelved }: Alarm) => (
  <>
    <p>
      {active
        ? "Active"
        : `Over${returned_utc_ms ? ` at ${timeSeenFrom(utc_ms.peek(), returned_utc_ms)}` : ""}`}
    </p>
    <p class="muted">{acknowledged ? `Acknowledged by ${acknowledged.by}` : "Not acknowledged"}</p>
    {shelved && (
      <p class="muted wrapped">
        Shelved by {shelved.by} until {dateAndTime(shelved.until_utc_ms)}: {shelved.reason}
      </p>
    )}
  </>
);

const actions = (alarm: Alarm) =>
  may("operator") && (
    <>
      {!alarm.acknowledged && <button onClick={() => acknowledge([alarm])}>Acknowledge</button>}
      {alarm.shelved ? (
        <button onClick={() => attempt("Unshelved", post(alarm, "shelve", { for_s: 0 }))}>
          Unshelve
        </button>
      ) : (
        alarm.state !== "cleared" && <button onClick={() => shelve(alarm)}>Shelve</button>
      )}
    </>
  );

function Stops() {
  const source = useResource<GetBody<"/api/v1/stops">>("/stops", slow_poll_ms);
  return (
    <Panel title="Recordings of safe stops" class="events" source={source}>
      {source.value?.stops.length === 0 && <p class="empty">None</p>}
      <ul class="entries">
        {source.value?.stops.map((stop) => (
          <li key={stop.id}>
            <a href={linkTo("stop", stop.id)}>
              <strong>Turbine {turbineName(stop.turbine)}</strong>
              <time>{dateOf(stop)}</time>
              <span class="muted">{words(stopCauses[stop.cause])}</span>
            </a>
          </li>
        ))}
      </ul>
      {source.value?.more && <p class="empty">Earlier ones are left out</p>}
    </Panel>
  );
}
