// What surrounds the pages: the login form, the banner at the top, and the list of shortcuts.
import { effect } from "@preact/signals";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { gateways } from "../api/gateways";
import { age_ms, frame, isStale, newest, utc_ms } from "../api/live";
import { identity, logIn, logOut, logoutReason } from "../api/session";
import { number, span, timeOfDay, unknown } from "../format";
import { go, linkTo, turbineInHand, useShortcut } from "../navigation";
import { AlarmSound } from "../parts/AlarmSound";
import { show } from "../parts/Dialog";
import { Field } from "../parts/Field";
import { Mark } from "../parts/Panel";

export function Login() {
  const form = useRef<HTMLFormElement>(null);
  const [message, setMessage] = useState(logoutReason.value);
  useLayoutEffect(() => form.current!.querySelector("input")!.focus(), []);

  function submit(event: Event) {
    event.preventDefault();
    const fields = new FormData(form.current!);
    setMessage("Logging in…");
    logIn(`${fields.get("name")}`, `${fields.get("password")}`).catch((error: Error) =>
      setMessage(error.message),
    );
  }

  return (
    <main class="login">
      <form ref={form} onSubmit={submit}>
        <h1>
          <Brand />
        </h1>
        <Field label="Name" name="name" autoComplete="username" autoCapitalize="none" />
        <Field label="Password" name="password" type="password" autoComplete="current-password" />
        <button class="primary">Log in</button>
        <p role="alert">{message}</p>
      </form>
    </main>
  );
}

// A tab in the background shows how many alarms await acknowledgement.
effect(() => {
  const waiting = identity.value && frame.value?.alarms?.unacknowledged;
  document.title = waiting ? `(${waiting}) Tidal` : "Tidal";
});

const Brand = () => (
  <span class="brand">
    <svg viewBox="0 0 16 16" aria-hidden>
      <path d="M1 8q3.5-9 7 0t7 0" />
    </svg>
    Tidal
  </span>
);

const tabs = [
  "Array",
  "Turbine",
  "Cluster",
  "Alarms",
  "Audit",
  "Control",
  "Accounts",
  "Logbook",
  "Energy",
];

function Tab({ name, digit, current }: { name: string; digit: number; current: string }) {
  const page = name.toLowerCase();
  const target = page === "turbine" ? [page, turbineInHand()] : [page];
  useShortcut(`${digit}`, () => go(...target));
  return (
    <a
      href={linkTo(...target)}
      aria-current={page === current && "page"}
      aria-keyshortcuts={`${digit}`}
    >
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

function Connection() {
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

/** This covers and moves nothing, so the Stop button stays where the operator expects it. */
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

/** Shows alarms, whether the data is live, and who is logged in. */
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
      <AlarmSound />
      <Connection />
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

const shortcuts = {
  Anywhere: [
    ["1 to 9", "Go to a page"],
    ["G", "Go to a turbine by its name or number"],
    ["M", "Silence the alarm sound"],
    ["Tab", "Next control"],
    ["Esc", "Cancel, or back to the grid"],
    ["?", "This list"],
  ],
  "In the grid": [
    ["← ↑ ↓ →", "Select a neighbour"],
    ["Shift+→", "Extend the selection"],
    ["Ctrl+→", "Move without selecting"],
    ["PgUp PgDn", "Previous or next sheet of a large farm"],
    ["Space", "Add or remove one"],
    ["Ctrl+A", "Select all turbines"],
    ["Enter", "Open the turbine"],
  ],
  "For the turbines chosen": [
    ["Shift+S", "Stop, without confirmation"],
    ["Alt+Shift+S", "The same, also while you type text"],
    ["P", "Power limit"],
    ["V", "Speed limit"],
    ["U", "Run, after a stop by order"],
    ["R", "Restart, after a safe stop"],
  ],
  "On other pages": [
    ["[ ]", "Previous or next turbine"],
    ["A", "Acknowledge the first alarm"],
    ["/", "Search"],
  ],
} as const;

export function showHelp() {
  show(
    "Keys",
    <div class="help">
      {Object.entries(shortcuts).map(([group, keys]) => (
        <section>
          <h3>{group}</h3>
          <dl class="facts">
            {keys.map(([key, meaning]) => (
              <>
                <dt>
                  <kbd>{key}</kbd>
                </dt>
                <dd>{meaning}</dd>
              </>
            ))}
          </dl>
        </section>
      ))}
    </div>,
  );
}
