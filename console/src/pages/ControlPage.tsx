// The control law's parameters, which engineers change like setpoints.
import { useState } from "preact/hooks";
import { isInService } from "../api/live";
import { each_second_ms, useResource } from "../api/resource";
import { may } from "../api/session";
import type { Schema } from "../api/types";
import { number, turbinesInBrief, words } from "../format";
import { Changes } from "../orders/Changes";
import { ValueForm } from "../orders/ValueForm";
import { Choice, Panel } from "../parts/Panel";
import { Table } from "../parts/Table";
import { Laws } from "./Laws";
import { selection } from "./selection";

type Parameter = Schema<"Law">["parameters"][number];

export function ControlPage() {
  const source = useResource<Schema<"Law">>("/parameters", each_second_ms);
  const selected = [...selection.value].sort((a, b) => a - b);
  const [isForAll, setForAll] = useState(selected.length === 0);
  const chosen = source.value?.turbines.filter((one) =>
    isForAll ? isInService(one.turbine) : selection.value.has(one.turbine),
  );
  const scopes = {
    "All turbines": true,
    ...(selected.length > 0 && { [turbinesInBrief(selected)]: false }),
  };

  const form = ({ name, minimum, maximum }: Parameter) => (
    <ValueForm
      quantity={{ label: name, unit: "", per: 1, digits: 0, least: minimum, most: maximum }}
      seen={chosen!
        .filter((one) => !one.parameters || name in one.parameters)
        .map((one) => ({
          id: one.turbine,
          value: one.parameters?.[name],
          revision: one.revision,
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
          tools={<Choice label="Turbines" options={scopes} value={isForAll} onChange={setForAll} />}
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
