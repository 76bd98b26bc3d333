// Setpoints for the chosen turbines. Everything is confirmed first, except a stop.
import { useLayoutEffect } from "preact/hooks";
import { callOnce, type GetBody, type Schema } from "../api/gateways";
import { poll_ms, useResource } from "../api/resource";
import { may } from "../api/session";
import { commonRatings, stopCauses, type Turbine } from "../api/turbines";
import { ranges, turbinesInBrief } from "../format";
import { selectAll, selection, useShortcut } from "../navigation";
import { attempt, confirm, pageStop } from "../parts/Dialog";
import { ExportShare } from "./ExportLimit";
import { restart, stop } from "./orders";
import { confirmOrder, turbinesFact, unlessChanged, ValueForm, type Quantity } from "./ValueForm";

const limitsOf = (rated: Schema<"Ratings">) =>
  ({
    power_limit_w: {
      label: "Power limit",
      unit: "kW",
      per: 1e3,
      digits: 0,
      least: 0,
      most: rated.power_w,
    },
    speed_limit_urad_s: {
      label: "Speed limit",
      unit: "rad/s",
      per: 1e6,
      digits: 3,
      least: rated.lowest_speed_urad_s,
      most: rated.speed_urad_s,
    },
  }) satisfies Record<string, Quantity>;

function confirmRestart(latched: readonly Turbine[]) {
  const stops = latched.map((one) => one.stop!);
  const causes = new Set(stops.map((one) => stopCauses[one.cause]));
  const earlier = [...new Set(stops.flatMap((one) => one.earlier_cause ?? []))].map((cause) => {
    const ids = stops.filter((one) => one.earlier_cause === cause).map((one) => one.turbine);
    return `${ranges(ids)}: ${stopCauses[cause]}`;
  });
  const facts = {
    ...turbinesFact(latched.map((one) => one.id)),
    Cause: [...causes].join("; "),
    ...(earlier.length > 0 && { "Stopped before that": earlier.join("; ") }),
  };
  confirm("Restart?", facts, () => restart(stops));
}

/** In a field for text, Shift+S has to type an S. */
function useStopEverywhere(ids: readonly number[]) {
  const run = () => ids.length > 0 && stop(ids);
  useShortcut("Shift+S", run, { overDialogs: true });
  useShortcut("Alt+Shift+S", run, { overDialogs: true });
  useLayoutEffect(() => {
    pageStop.value =
      ids.length > 0
        ? { label: `Stop ${turbinesInBrief(ids).replace(/^T/, "t")}`, run }
        : undefined;
    return () => (pageStop.value = undefined);
  }, [`${ids}`]);
}

/** Stands in for a page that has failed, so it depends on as little as it can. */
export function OnlyStop({ turbine }: { turbine?: number }) {
  const ids = turbine === undefined ? [...selection.value].sort((a, b) => a - b) : [turbine];
  useStopEverywhere(ids);
  return (
    <div class="operate">
      <div class="buttons">
        {turbine === undefined && <button onClick={selectAll}>Select all</button>}
        <button class="primary" disabled={ids.length === 0} onClick={() => stop(ids)}>
          {pageStop.value?.label ?? "Stop"}
        </button>
      </div>
    </div>
  );
}

/** For a turbine that takes no other order. */
export function StopButton({ turbine }: { turbine: number }) {
  useStopEverywhere([turbine]);
  return (
    <button class="primary" onClick={() => stop([turbine])}>
      Stop
    </button>
  );
}

export function Operate({ chosen }: { chosen: readonly Turbine[] }) {
  const latched = chosen.filter((one) => one.stop);
  const halted = chosen.filter((one) => one.run === false);
  const can = may("operator");
  const actions = {
    stop: () => can && chosen.length > 0 && stop(chosen.map((one) => one.id)),
    restart: () => can && latched.length > 0 && confirmRestart(latched),
    run() {
      if (!can || halted.length === 0) return;
      const fields = { run: true, ...unlessChanged(halted) };
      confirmOrder(
        { title: "Run", path: "/setpoints", turbines: halted.map((one) => one.id), fields },
        { From: "switched off", To: "running" },
      );
    },
  };
  useStopEverywhere(can ? chosen.map((one) => one.id) : []);
  useShortcut("u", actions.run);
  useShortcut("r", actions.restart);

  const limits = limitsOf(commonRatings(chosen));
  const limit = (name: keyof typeof limits, shortcut: string) => (
    <ValueForm
      quantity={limits[name]}
      seen={chosen.map((one) => ({ ...one, value: one[name] }))}
      path="/setpoints"
      fieldsFor={(value) => ({ [name]: value })}
      shortcut={can ? shortcut : undefined}
    />
  );
  return (
    <div class="operate">
      {limit("power_limit_w", "p")}
      <ExportShare chosen={chosen} />
      {limit("speed_limit_urad_s", "v")}
      {can ? (
        <div class="buttons">
          <button disabled={halted.length === 0} onClick={actions.run}>
            Run
          </button>
          <button disabled={latched.length === 0} onClick={actions.restart}>
            Restart
          </button>
          <button class="primary" disabled={chosen.length === 0} onClick={actions.stop}>
            Stop{chosen.length > 1 && ` ${chosen.length}`}
          </button>
        </div>
      ) : (
        <p class="muted">A viewer cannot change setpoints.</p>
      )}
    </div>
  );
}

const fault_ms = 5000;

/** Buttons that inject faults. A real site's gateway offers none, and then nothing is shown. */
export function Demo({ faults }: { faults: Record<string, Omit<Schema<"DemoFault">, "for_ms">> }) {
  const { demo, playing } = useResource<GetBody<"/api/v1/demo">>("/demo", poll_ms).value ?? {};
  if (!demo || !may("operator")) return null;
  const inject = (name: string, fault: object) =>
    attempt(
      `${name}, for ${fault_ms / 1000} s`,
      callOnce("/demo/faults", { method: "POST", body: { ...fault, for_ms: fault_ms } }),
    );
  return (
    <div class="demo" role="group" aria-label="Demo faults">
      <span>{playing ? "Demo: in progress" : "Demo"}</span>
      {Object.entries(faults).map(([name, fault]) => (
        <button aria-disabled={!!playing} onClick={() => inject(name, fault)}>
          {name}
        </button>
      ))}
    </div>
  );
}
