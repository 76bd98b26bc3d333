// Setpoints for the chosen turbines. Everything is confirmed first, except a stop.
import { may } from "../api/session";
import { ratings, stopCauses, type Turbine } from "../api/turbines";
import type { Schema } from "../api/types";
import { useShortcut } from "../keys";
import { confirm } from "../parts/prompts";
import { restart, stop } from "./orders";
import { confirmOrder, unlessChanged, ValueForm, whom, type Quantity } from "./ValueForm";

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
  const facts = { ...whom(latched.map((one) => one.id)), Cause: [...causes].join("; ") };
  confirm("Restart?", facts, () => restart(stops));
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
  useShortcut("Shift+S", actions.stop, { overDialogs: true });
  useShortcut("u", actions.run);
  useShortcut("r", actions.restart);

  const limits = limitsOf(ratings.value);
  const limit = (name: keyof typeof limits, shortcut: string) => (
    <ValueForm
      quantity={limits[name]}
      seen={chosen.map((one) => ({ id: one.id, value: one[name], revision: one.revision }))}
      path="/setpoints"
      fieldsFor={(value) => ({ [name]: value })}
      shortcut={can ? shortcut : undefined}
    />
  );
  return (
    <div class="operate">
      {limit("power_limit_w", "p")}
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
