// The console: a login, and then the page that the address names.
import { render } from "preact";
import { useEffect, useLayoutEffect, useRef } from "preact/hooks";
import { fetchGateways, token } from "./api/gateways";
import { turbineCount, watchUntil } from "./api/live";
import { fetchNames, hostCalled } from "./api/names";
import { checkSession, identity, may } from "./api/session";
import { go, route, turbineInHand, useShortcut } from "./navigation";
import { Changes } from "./orders/Changes";
import { OnlyStop } from "./orders/Operate";
import { AccountsPage } from "./pages/AccountsPage";
import { AlarmsPage } from "./pages/AlarmsPage";
import { ArrayPage } from "./pages/ArrayPage";
import { AuditPage } from "./pages/AuditPage";
import { ClusterPage } from "./pages/ClusterPage";
import { ControlPage } from "./pages/ControlPage";
import { EnergyPage } from "./pages/EnergyPage";
import { Banner, Login, showHelp } from "./pages/Layout";
import { LogbookPage } from "./pages/LogbookPage";
import { RecordingsPage } from "./pages/RecordingsPage";
import { StopPage } from "./pages/StopPage";
import { TurbinePage } from "./pages/TurbinePage";
import { ask, dismissAll, Prompts } from "./parts/Dialog";
import { ignoreSecondPresses } from "./parts/doublePress";
import { no_such_turbine, turbineIn, TurbineInput } from "./parts/Field";
import { Guard } from "./parts/Guard";

const session_period_ms = 10_000;

const turbineOfPage = (named: string | undefined) => (named ? turbineIn(named) : turbineInHand());

const noSuchTurbine = <p class="empty">{no_such_turbine}</p>;

function turbinePage(named: string | undefined) {
  const id = turbineOfPage(named);
  // The key keeps what was typed for one turbine from being sent to the next.
  return id === undefined ? noSuchTurbine : <TurbinePage key={id} id={id} />;
}

function energyPage(named: string | undefined) {
  const id = named ? turbineIn(named) : undefined;
  return named && id === undefined ? noSuchTurbine : <EnergyPage turbine={id} />;
}

/** The subject is a turbine's number, or the id of one of its recordings. */
function recordingsPage(subject = "") {
  const [number = "", cycle] = subject.split("-");
  const turbine = /^\d+$/.test(number) ? Number(number) : turbineCount.value;
  if (turbine >= turbineCount.value) return noSuchTurbine;
  return <RecordingsPage key={turbine} turbine={turbine} id={cycle && subject} />;
}

const tabs: Record<string, string> = { stop: "alarms", recordings: "turbine" };

const pages: Record<string, (subject: string | undefined) => preact.JSX.Element> = {
  array: () => <ArrayPage />,
  turbine: turbinePage,
  cluster: (host) => <ClusterPage host={hostCalled(host || "0") ?? -1} />,
  alarms: () => <AlarmsPage />,
  stop: (id = "") => <StopPage id={id} />,
  recordings: recordingsPage,
  logbook: () => <LogbookPage />,
  audit: () => <AuditPage />,
  control: () => <ControlPage />,
  accounts: () => <AccountsPage />,
  energy: energyPage,
};

function askForTurbine() {
  ask("Go to a turbine", <TurbineInput required />, "Go", (form) =>
    go("turbine", turbineIn(form.get("turbine"))!),
  );
}

function Console() {
  const [named = "", subject] = route.value;
  const page = Object.hasOwn(pages, named) ? named : "array";
  const isReady = turbineCount.value > 0;
  const main = useRef<HTMLElement>(null);

  useEffect(() => {
    const session = new AbortController();
    void watchUntil(session.signal);
    void fetchNames();
    const recheck = setInterval(
      () => Promise.all([checkSession(), fetchNames()]),
      session_period_ms,
    );
    return () => {
      session.abort();
      clearInterval(recheck);
      dismissAll();
    };
  }, []);
  const focusPage = () =>
    (main.current!.querySelector<HTMLElement>("[role=grid]") ?? main.current!).focus({
      preventScroll: true,
    });
  useLayoutEffect(focusPage, [page, isReady]);
  useShortcut("Escape", focusPage);
  useShortcut("?", showHelp);
  useShortcut("g", askForTurbine);

  const onlyStop = may("operator") && (
    <>
      <OnlyStop turbine={page === "turbine" ? turbineOfPage(subject) : undefined} />
      <Guard name="The list of changes">
        <Changes />
      </Guard>
    </>
  );
  return (
    <>
      <Guard name="The banner">
        <Banner page={tabs[page] ?? page} />
      </Guard>
      <main ref={main} tabIndex={-1}>
        <Guard name="This page" instead={onlyStop}>
          {isReady ? pages[page]!(subject) : <p class="empty">Waiting for a gateway…</p>}
        </Guard>
      </main>
      <Guard name="A dialog" beforeRetry={dismissAll}>
        <Prompts />
      </Guard>
    </>
  );
}

ignoreSecondPresses();

const App = () => (identity.value ? <Console /> : <Login />);

// The other gateways are fetched first, so that a login works even if this one dies.
void Promise.allSettled([fetchGateways(), token.value && checkSession()]).then(() =>
  render(<App />, document.body),
);
