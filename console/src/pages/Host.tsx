// One host: as a cell of the Cluster page, and in detail.
import { callOnce } from "../api/gateways";
import type { Resource } from "../api/resource";
import { may } from "../api/session";
import type { Schema } from "../api/types";
import { count, number, unknown, words } from "../format";
import { Demo } from "../parts/Demo";
import type { Cell } from "../parts/Grid";
import { Mark, type Severity } from "../parts/Mark";
import { Facts, Panel } from "../parts/Panel";
import { attempt, confirm } from "../parts/prompts";

export type Host = Schema<"Cluster">["hosts"][number] &
  Partial<Pick<Schema<"Fleet">["hosts"][number], "drained" | "builds">>;

const drain_patience_ms = 6000;
const hand_back_patience_ms = 60_000;

const severities: Partial<Record<Host["state"], Severity>> = {
  degraded: "medium",
  lost: "medium",
  unknown: "unknown",
};

const microseconds = (value: number | null) => (value === null ? unknown : `${number(value)} µs`);

const isHeard = ({ state }: Host) => state === "up" || state === "degraded";

function drainOf({ drained, replicas, leaders }: Host): string | undefined {
  if (!drained) return undefined;
  if (drained < replicas) return "partly drained";
  return leaders > 0 ? `drained, leads ${leaders}` : "drained";
}

/** What it is used for, unless that is what the plan says of an ordinary host. */
function dutyOf({ role, standing_in_for, replaced_by }: Host): string | undefined {
  if (replaced_by.length) return `replaced by host ${replaced_by.join(", ")}`;
  if (standing_in_for.length) return `stands in for host ${standing_in_for.join(", ")}`;
  return { active: undefined, spare: "idle spare", retired: "retired" }[role];
}

const isGone = ({ role, replicas }: Host) => role === "retired" && replicas === 0;

function severityOf(host: Host): Severity | undefined {
  if (isGone(host)) return undefined;
  return severities[host.state] ?? (host.drained || host.replaced_by.length ? "low" : undefined);
}

function briefly(host: Host): string {
  if (isGone(host)) return "retired";
  if (host.replicas === 0 && host.replaced_by.length) {
    return host.state === "up" ? "back, replaced" : `${host.state}, replaced`;
  }
  if (host.state === "up" && host.role === "spare" && !host.drained) {
    return host.replicas ? `for host ${host.standing_in_for.join(", ")}` : "idle";
  }
  if (host.state === "up") return drainOf(host) ?? `leads ${host.leaders} of ${host.replicas}`;
  if (host.state === "degraded") return `${host.whole_replicas} of ${host.replicas} whole`;
  return host.drained ? `${host.state}, drained` : host.state;
}

export function cellOf(host: Host): Cell {
  const { state, replicas, whole_replicas } = host;
  const severity = severityOf(host);
  const whole = replicas && `${whole_replicas} of ${count(replicas, "replica")} whole`;
  return {
    label: `Host ${host.host}: ${[state, dutyOf(host), whole].filter(Boolean).join(", ")}`,
    class: isGone(host) ? "retired" : `${severity ?? ""} ${isHeard(host) ? "" : "hatched"}`,
    content: (
      <>
        {host.role === "spare" ? "Spare" : "Host"} {host.host}
        {severity && <Mark severity={severity} />}
        <small>{briefly(host)}</small>
      </>
    ),
  };
}

function HandBack({ host }: { host: Host }) {
  const to = host.role === "spare" ? host.standing_in_for.join(", ") : host.host;
  const effect = "Each unit moves its replica from the spare, and runs on two for that moment.";
  const offer = () =>
    confirm(`Hand its places back to host ${to}?`, { Effect: effect }, () => {
      void attempt(
        `Host ${to} has its places back`,
        callOnce("/places/move", {
          method: "POST",
          body: { host: host.host },
          patience_ms: hand_back_patience_ms,
        }),
      );
    });
  return <button onClick={offer}>Hand back</button>;
}

function Maintenance({ host: all }: { host: Host }) {
  const { host, drained, replicas, standing_in_for, replaced_by } = all;
  const offer = (verb: "drain" | "undrain", effect: string, done: string) => () =>
    confirm(`${words(verb)} host ${host}?`, { Effect: effect }, () => {
      void attempt(
        done,
        callOnce(`/hosts/${host}/${verb}`, { method: "POST", patience_ms: drain_patience_ms }),
      );
    });
  const drain = offer(
    "drain",
    "Other hosts take over its leaders, and no cycle is missed.",
    `Host ${host} is drained, and may be stopped`,
  );
  const undrain = offer(
    "undrain",
    "Its replicas may lead again.",
    `Host ${host} is back in service`,
  );
  return (
    <div class="buttons">
      <button disabled={drained === replicas} onClick={drain}>
        Drain
      </button>
      <button disabled={!drained} onClick={undrain}>
        Undrain
      </button>
      {standing_in_for.length + replaced_by.length > 0 && <HandBack host={all} />}
    </div>
  );
}

export function HostPanel({ host, source }: { host: Host; source: Resource<unknown> }) {
  const severity = severityOf(host);
  const use = dutyOf(host);
  const hasReports = isHeard(host) && host.replicas > 0;
  return (
    <Panel title={`Host ${host.host}`} source={source}>
      <div class="operate">
        <Facts
          of={{
            State: (
              <span class="marked">
                {severity && <Mark severity={severity} />}
                {[words(host.state), drainOf(host)].filter(Boolean).join(", ")}
              </span>
            ),
            ...(use && { Use: words(use) }),
            Address: host.address,
            ...(host.zone && { Zone: host.zone }),
            Build: host.builds?.join(", ") || unknown,
            "Whole replicas": `${host.whole_replicas} of ${host.replicas}`,
            Leaders: host.leaders,
            "Unsure clocks": hasReports ? host.unsure_clocks : unknown,
            "Widest clock bound": microseconds(host.clock_bound_us),
            "Clock offset": microseconds(host.clock_offset_us),
            "Failing disks": hasReports ? host.failing_disks : unknown,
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
