// Buttons that break things. A real site's gateway has no such faults, and its pages no such buttons.
import { callOnce } from "../api/gateways";
import { each_second_ms, useResource } from "../api/resource";
import { may } from "../api/session";
import type { Got, Schema } from "../api/types";
import { attempt } from "./prompts";

const fault_ms = 5000;

export function Demo({ faults }: { faults: Record<string, Omit<Schema<"DemoFault">, "for_ms">> }) {
  const { demo, playing } = useResource<Got<"/api/v1/demo">>("/demo", each_second_ms).value ?? {};
  if (!demo || !may("operator")) return null;
  const play = (name: string, fault: object) =>
    attempt(
      `${name}, for ${fault_ms / 1000} s`,
      callOnce("/demo/faults", { method: "POST", body: { ...fault, for_ms: fault_ms } }),
    );
  return (
    <div class="demo" role="group" aria-label="Demo faults">
      <span>{playing ? "Demo: playing" : "Demo"}</span>
      {Object.entries(faults).map(([name, fault]) => (
        <button aria-disabled={!!playing} onClick={() => play(name, fault)}>
          {name}
        </button>
      ))}
    </div>
  );
}
