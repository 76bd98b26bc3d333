// What every page shows at its top: alarms, whether the data is live, and who is logged in.
import { effect } from "@preact/signals";
import { gateways } from "../api/gateways";
import { age_ms, frame, isStale, newest, utc_ms } from "../api/live";
import { identity, logOut } from "../api/session";
import { number, span, timeOfDay, unknown } from "../format";
import { useShortcut } from "../keys";
import { Mark } from "../parts/Mark";
import { go, linkTo } from "../route";
import { showHelp } from "./Help";

// For a tab in the background.
effect(() => {
  const waiting = identity.value && frame.value?.alarms?.unacknowledged;
  document.title = waiting ? `(${waiting}) Tidal` : "Tidal";
});

export const Brand = () => (
  <span class="brand">
    <svg viewBox="0 0 16 16" aria-hidden>
      <path d="M1 8q3.5-9 7 0t7 0" />
    </svg>
    Tidal
  </span>
);

const tabs = ["Array", "Turbine", "Cluster", "Alarms", "Audit", "Control", "Accounts"];

function Tab({ name, digit, current }: { name: string; digit: number; current: string }) {
  const page = name.toLowerCase();
  useShortcut(`${digit}`, () => go(page));
  return (
    <a href={linkTo(page)} aria-current={page === current && "page"} aria-keyshortcuts={`${digit}`}>
      {name}
    </a>
  );
}

function AlarmCounts() {
  const counts = frame.value?.alarms;
  return (
    <a class="counts" href={linkTo("alarms")}>
      {(["high", "medium", "low"] as const).map((priority) => (
        <span
          class={`marked ${counts?.[priority] ? "" : "none"}`}
          title={`Alarms of ${priority} priority`}
        >
          <Mark severity={priority} />
          {counts?.[priority] ?? unknown}
        </span>
      ))}
      {!!counts?.unacknowledged && <strong>{counts.unacknowledged} to acknowledge</strong>}
      {!!counts?.shelved && <span>{counts.shelved} shelved</span>}
    </a>
  );
}

function Link() {
  const { host } = new URL(gateways.value[0]!);
  return (
    <div class="link">
      <p>
        <time>{timeOfDay(utc_ms.value)}</time> UTC
      </p>
      <p data-testid="link" title={`Cycle ${number(frame.value?.summary.cycle)}`}>
        {isStale.value ? "Trying" : "Live from"} {host}
      </p>
    </div>
  );
}

/** It covers nothing and moves nothing, so that a hand on its way to Stop still finds it. */
function StaleWarning() {
  return (
    <div role="alert">
      {isStale.value && newest.value && (
        <p class="stale-warning">
          <strong>Data is stale</strong> <span aria-hidden>for {span(age_ms.value)}</span>
        </p>
      )}
    </div>
  );
}

export function Banner({ page }: { page: string }) {
  return (
    <header class={`banner ${isStale.value && newest.value ? "stale" : ""}`}>
      <Brand />
      <nav aria-label="Pages">
        {tabs.map((name, index) => (
          <Tab name={name} digit={index + 1} current={page} />
        ))}
      </nav>
      <StaleWarning />
      <AlarmCounts />
      <Link />
      <div class="who">
        <p>{identity.value!.name}</p>
        <p>{identity.value!.role}</p>
      </div>
      <button onClick={showHelp} aria-keyshortcuts="?">
        Keys
      </button>
      <button onClick={logOut}>Log out</button>
    </header>
  );
}
