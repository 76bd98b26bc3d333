// One turbine's maintenance locks: who holds them, why and since when.
import { callOnce, get, type GetBody, type Schema } from "../api/gateways";
import { editCount, type Resource } from "../api/resource";
import { identity, may } from "../api/session";
import { dateAndTime, turbinesInBrief } from "../format";
import { announce, ask, inform, warn } from "../parts/Dialog";
import { Field } from "../parts/Field";
import { Facts, Mark, Panel } from "../parts/Panel";
import { lock_timeout_ms, sendLock } from "./send";
import { describeValues, verdictOn } from "./wording";

type Lock = Schema<"Lock">;

const isolation = "A lock does not replace physical isolation.";
const longest_reason = 200;

export function Padlock() {
  return (
    <svg class="mark padlock" viewBox="0 0 12 12" aria-hidden>
      <path
        fill-rule="evenodd"
        d="M1 5h1.5V3.5a3.5 3.5 0 0 1 7 0V5H11v7H1zM4 5h4V3.5a2 2 0 0 0-4 0z"
      />
    </svg>
  );
}

async function placeLock(id: number, reason: string) {
  const name = turbinesInBrief([id]);
  const one = await sendLock(id, reason);
  editCount.value++;
  if (one.outcome !== "saved") throw new Error(`Lock · ${name} · ${verdictOn(one).text}`);
  if (!one.confirmed) {
    throw new Error(`${name} has not confirmed your lock, and may not have stopped`);
  }
  if (one.record?.outcome === "saved") inform(`${name} has confirmed your lock`);
  else warn(new Error(`${name} is locked, but who and why are not on two gateways' disks yet`));
}

function confirmLock(id: number) {
  const fields = (
    <>
      <p>It stops now, and nothing starts it until every lock is removed.</p>
      <p>
        <strong>{isolation}</strong> Isolate it before anyone works on it.
      </p>
      <Field label="Reason" name="reason" maxLength={longest_reason} />
    </>
  );
  ask(`Lock ${turbinesInBrief([id])}?`, fields, "Lock", (form) =>
    placeLock(id, form.get("reason") as string),
  );
}

const isMine = (lock: Lock) => lock.holder === (identity.value?.holder ?? identity.value?.name);

type KnownStops = string[] | undefined;

async function knownStopsOf(id: number): Promise<KnownStops> {
  return (await get<GetBody<"/api/v1/cycles">>("/cycles")).known_stops?.slice(id, id + 1);
}

/**
 * It removes only the lock that was shown. That is looked up after the known stops, which keep it
 * from removing a later one. A gateway that may have missed a renewal cannot tell the two apart, so
 * there the stops count that were known when it was shown.
 */
async function removeLock(id: number, shown: Lock, whenShown: KnownStops, reason: unknown) {
  const { holder } = shown;
  const latest = await knownStopsOf(id);
  const { locks } = await get<Schema<"Turbine">>(`/turbines/${id}`);
  const held = locks?.find((lock) => lock.holder === holder) ?? shown;
  if (held.since_utc_ms !== shown.since_utc_ms || held.reason !== shown.reason) {
    throw new Error(`${holder} has locked it again meanwhile. Look at that lock first`);
  }
  const known_stops = held.may_be_outdated || !held.reason ? whenShown : latest;
  return callOnce("/unlock", {
    method: "POST",
    body: { turbines: [id], holder, reason, known_stops },
    timeout_ms: lock_timeout_ms,
  });
}

async function confirmUnlock(id: number, lock: Lock) {
  const whenShown = await knownStopsOf(id);
  const { holder, reason = "Not known" } = lock;
  const fields = (
    <>
      <Facts of={{ Holder: holder, "Locked for": reason }} />
      <p>Make sure that nobody is at work on it. It stays stopped until it is ordered to run.</p>
      {!isMine(lock) && (
        <Field label="Why you remove another's lock" name="reason" maxLength={longest_reason} />
      )}
    </>
  );
  ask(`Unlock ${turbinesInBrief([id])}?`, fields, "Unlock", (form) =>
    announce(
      `The lock of ${holder} is removed`,
      removeLock(id, lock, whenShown, form.get("reason") ?? undefined),
    ),
  );
}

const gatewaysText = (numbers: number[]) =>
  `${numbers.length === 1 ? "gateway" : "gateways"} ${numbers.join(", ")}`;

function WhyHeld({ turbine }: { turbine: Schema<"Turbine"> }) {
  const { behind, objecting_gateways, awaits_gateways = [] } = turbine;
  if (behind || objecting_gateways) {
    return (
      <>
        <p>
          Its unit has started from older disks, and lacks orders that were witnessed by{" "}
          {objecting_gateways ? gatewaysText(objecting_gateways) : "this gateway"}. It stays stopped
          until an engineer uses <code>tidal confirm-locks</code>, which takes the witnessed locks,
          stop and lower limits again.
        </p>
        {behind?.revision !== undefined && <Facts of={{ Witnessed: describeValues(behind) }} />}
      </>
    );
  }
  if (turbine.awaits_export_limit) {
    return (
      <p>
        It stays stopped until it has its share of the export limit. If the limit is unknown, set it
        again.
      </p>
    );
  }
  return (
    <p>
      It stays stopped after its cold start, and waits for {gatewaysText(awaits_gateways)}. Bring
      back what is away, or have an engineer use <code>tidal confirm-locks --without-gateway</code>.
    </p>
  );
}

export function Locks({ id, unit }: { id: number; unit: Resource<Schema<"Turbine">> }) {
  const locks = unit.value?.locks ?? [];
  const isKnown =
    unit.value?.revision !== undefined && !unit.value.awaits_locks && !unit.value.locks_unknown;
  const tools = may("operator") && !locks.some(isMine) && (
    <button onClick={() => confirmLock(id)}>Lock</button>
  );
  return (
    <Panel title="Maintenance locks" class="locks" source={unit} tools={tools}>
      {unit.value?.awaits_locks && <WhyHeld turbine={unit.value} />}
      {unit.value && locks.length === 0 && <p class="muted">{isKnown ? "None" : "Not known"}</p>}
      {unit.value?.last_known_locks?.map((lock) => (
        <p key={lock.holder}>
          When last heard, it was locked by <strong>{lock.holder}</strong>
          {lock.reason && `: ${lock.reason}`}
        </p>
      ))}
      {locks.length > 0 && (
        <>
          <ul>
            {locks.map((lock) => (
              <li key={lock.holder}>
                <span class="marked">
                  <Padlock />
                  <strong>{lock.holder}</strong>
                </span>
                <p>{lock.reason ?? "This gateway has no record of why"}</p>
                {lock.since_utc_ms && <small>Since {dateAndTime(lock.since_utc_ms)}</small>}
                {lock.may_be_outdated && (
                  <span class="marked">
                    <Mark severity="medium" />
                    This date and reason may be outdated
                  </span>
                )}
                {!lock.confirmed && (
                  <span class="marked">
                    <Mark severity="medium" />
                    Not confirmed by the turbine
                  </span>
                )}
                {may(isMine(lock) ? "operator" : "engineer") && (
                  <button
                    aria-label={`Remove the lock of ${lock.holder}`}
                    onClick={() => void confirmUnlock(id, lock).catch(warn)}
                  >
                    Unlock
                  </button>
                )}
              </li>
            ))}
          </ul>
          <small>{isolation}</small>
        </>
      )}
    </Panel>
  );
}
