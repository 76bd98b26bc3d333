// Which turbines run which control law, and the laws' parameters. Engineers may change both.
import { useState } from "preact/hooks";
import { callOnce, type Schema } from "../api/gateways";
import { isInService } from "../api/live";
import { poll_ms, useResource } from "../api/resource";
import { may } from "../api/session";
import { number, ranges, turbinesInBrief, unknown, words } from "../format";
import { openTurbine, selection } from "../navigation";
import { Changes } from "../orders/Changes";
import { turbinesFact, ValueForm } from "../orders/ValueForm";
import { attempt, confirm } from "../parts/Dialog";
import { Choice, Mark, Panel } from "../parts/Panel";
import { Table } from "../parts/Table";

type Parameter = Schema<"Law">["parameters"][number];

/** What a change may be for, by the names on the buttons. The last is the latest choice. */
function scopesOffered(): Map<string, (id: number) => boolean> {
  const scopes = new Map([["All turbines", isInService]]);
  const selected = [...selection.value].sort((a, b) => a - b);
  for (const ids of [selected, openTurbine.value === undefined ? [] : [openTurbine.value]]) {
    const chosen = new Set(ids);
    if (ids.length > 0) scopes.set(turbinesInBrief(ids), (id) => chosen.has(id));
  }
  return scopes;
}

export function ControlPage() {
  const source = useResource<Schema<"Law">>("/parameters", poll_ms);
  const scopes = scopesOffered();
  const [picked = "", pick] = useState<string>();
  const scope = scopes.has(picked) ? picked : [...scopes.keys()].at(-1)!;
  const chosen = source.value?.turbines.filter((one) => scopes.get(scope)!(one.turbine));
  const options = Object.fromEntries([...scopes.keys()].map((name) => [name, name]));

  const form = ({ name, minimum, maximum }: Parameter) => (
    <ValueForm
      quantity={{ label: name, unit: "", per: 1, digits: 0, least: minimum, most: maximum }}
      seen={chosen!
        .filter((one) => !one.parameters || name in one.parameters)
        .map((one) => ({
          id: one.turbine,
          value: one.parameters?.[name],
          revision: one.revision,
          generation: one.generation,
        }))}
      path="/parameters"
      fieldsFor={(value) => ({ parameters: { [name]: value } })}
    />
  );
  return (
    <div class="page control">
      <div class="stack">
        <Laws chosen={chosen?.map((one) => one.turbine) ?? []} />
        <Panel
          title="Parameters"
          source={source}
          tools={<Choice label="Turbines" options={options} value={scope} onChange={pick} />}
        >
          <Table
            label="Parameters"
            rows={source.value?.parameters}
            empty="This law has no parameters"
            columns={[
              [
                "Parameter",
                (one) => (
                  <>
                    <p>
                      <strong>{one.name}</strong>
                    </p>
                    <p class="muted">{words(one.meaning)}</p>
                  </>
                ),
                "wide",
              ],
              ["Range", (one) => `${number(one.minimum)} to ${number(one.maximum)}`, "number"],
              ["Default", (one) => number(one.default), "number"],
              ["In force", form],
            ]}
          />
          <p class="empty">
            {may("engineer")
              ? "A change takes effect at one agreed cycle. To tune only some turbines, select them on the Array page."
              : "Only an engineer can change these."}
          </p>
        </Panel>
      </div>
      <Changes />
    </div>
  );
}

type Law = Schema<"Laws">["laws"][number];

const switch_timeout_ms = 15_000;

function confirmSwitch({ name }: Law, turbines: number[]) {
  const body = { turbines, law: name };
  const facts = {
    ...turbinesFact(turbines),
    Effect: "Each switches at one agreed cycle, and keeps running.",
  };
  confirm(`Switch to ${words(name).toLowerCase()}?`, facts, () => {
    void attempt(
      `Switched to ${words(name).toLowerCase()}`,
      callOnce("/laws/switch", { method: "POST", body, timeout_ms: switch_timeout_ms }),
    );
  });
}

function Laws({ chosen }: { chosen: readonly number[] }) {
  const source = useResource<Schema<"Laws">>("/laws", poll_ms);
  const replicas = 3 * (source.value?.turbines ?? 0);
  const turbinesOf = ({ running, faulty }: Law) => (
    <span class="marked">
      {faulty.length > 0 && <Mark severity="high" />}
      {ranges(running) || unknown}
      {faulty.length > 0 && `; faulty at ${ranges(faulty)}`}
    </span>
  );
  function action(law: Law) {
    const running = new Set(law.running);
    const others = chosen.filter((id) => !running.has(id));
    return (
      may("engineer") && (
        <button disabled={others.length === 0} onClick={() => confirmSwitch(law, others)}>
          Switch{others.length > 0 && ` ${others.length}`} to it
        </button>
      )
    );
  }
  return (
    <Panel title="Control laws" class="laws" source={source}>
      <Table
        label="Laws"
        rows={source.value?.laws}
        empty="No law is known"
        columns={[
          ["Law", (law) => <strong>{words(law.name)}</strong>],
          ["Run by turbines", turbinesOf, "wide"],
          ["Held by replicas", (law) => `${law.held_by} of ${replicas}`, "number"],
          ["", action],
        ]}
      />
    </Panel>
  );
}
