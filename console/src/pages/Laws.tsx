// Which turbines run which control law, and an engineer's switch from one to another.
import { callOnce } from "../api/gateways";
import { each_second_ms, useResource } from "../api/resource";
import { may } from "../api/session";
import type { Schema } from "../api/types";
import { ranges, unknown, words } from "../format";
import { whom } from "../orders/ValueForm";
import { Mark } from "../parts/Mark";
import { Panel } from "../parts/Panel";
import { attempt, confirm } from "../parts/prompts";
import { Table } from "../parts/Table";

type Law = Schema<"Laws">["laws"][number];

const switch_patience_ms = 15_000;

function confirmSwitch({ name }: Law, turbines: number[]) {
  const body = { turbines, law: name };
  const facts = {
    ...whom(turbines),
    Effect: "Each switches at one agreed cycle, and keeps running.",
  };
  confirm(`Switch to ${words(name).toLowerCase()}?`, facts, () => {
    void attempt(
      `Switched to ${words(name).toLowerCase()}`,
      callOnce("/laws/switch", { method: "POST", body, patience_ms: switch_patience_ms }),
    );
  });
}

export function Laws({ chosen }: { chosen: readonly number[] }) {
  const source = useResource<Schema<"Laws">>("/laws", each_second_ms);
  const replicas = 3 * (source.value?.turbines ?? 0);
  const turbinesOf = ({ running, faulty }: Law) => (
    <span class="marked">
      {faulty.length > 0 && <Mark severity="high" />}
      {ranges(running) || unknown}
      {faulty.length > 0 && `; faulty at ${ranges(faulty)}`}
    </span>
  );
  function action(law: Law) {
    const others = chosen.filter((id) => !law.running.includes(id));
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
