// Where new alarms are sent, and whether they get there.
import { callOnce, query, type Schema } from "../api/gateways";
import { slow_poll_ms, useResource } from "../api/resource";
import { may } from "../api/session";
import { count, dateAndTime, words } from "../format";
import { announce, ask, attempt, confirm } from "../parts/Dialog";
import { Field } from "../parts/Field";
import { Facts, Mark, Panel } from "../parts/Panel";

type Webhook = Schema<"Webhook">;

const test_timeout_ms = 15_000;
const priorities = { "High only": "high", "Medium and high": "medium", All: "low" };

/** A change replaces only the settings that were shown, however late it arrives. */
const pathFor = (revision?: string) => `/webhook${query({ if_revision: revision })}`;

function configure({ url, priority = "medium", signed, revision }: Webhook) {
  const fields = (
    <>
      <Field label="URL" name="url" type="url" defaultValue={url} placeholder="https://" />
      <Field label="Alarms to send" name="priority" options={priorities} defaultValue={priority} />
      <Field
        label="Secret to sign with"
        name="secret"
        type="password"
        required={false}
        minLength={16}
        autoComplete="new-password"
        placeholder={
          signed ? "leave empty to keep the present one" : "optional; 16 characters or more"
        }
      />
    </>
  );
  ask("Webhook", fields, "Save", (form) => {
    const body = { ...Object.fromEntries(form), secret: form.get("secret") || undefined };
    return announce("The webhook is set", callOnce(pathFor(revision), { method: "POST", body }));
  });
}

async function sendTest() {
  const response = await callOnce("/webhook/test", { method: "POST", timeout_ms: test_timeout_ms });
  const { why } = await response.clone().json();
  if (why) throw new Error(`The test was not delivered: ${why}`);
  return response;
}

const turnOff = ({ revision }: Webhook) =>
  confirm("Turn the webhook off?", { Effect: "No alarm is sent, not even those that wait." }, () =>
    attempt("The webhook is off", callOnce(pathFor(revision), { method: "DELETE" })),
  );

function factsOf({ state, origin, priority, signed, waiting, delivered_utc_ms, failure }: Webhook) {
  if (state === "off") return { State: "Off" };
  return {
    State: (
      <span class="marked">
        {failure && <Mark severity="medium" />}
        {failure ? `Failing, after ${count(failure.attempts, "attempt")}` : "On"}
      </span>
    ),
    ...(failure && { Why: words(failure.why) }),
    To: `${origin}, ${signed ? "signed" : "unsigned"}`,
    Sends: Object.entries(priorities).find(([, value]) => value === priority)?.[0],
    Waiting: count(waiting, "alarm"),
    Delivered: dateAndTime(delivered_utc_ms),
  };
}

export function WebhookPanel() {
  const source = useResource<Webhook>("/webhook", slow_poll_ms);
  const hook = source.value;
  const isOff = hook?.state === "off";
  return (
    <Panel title="Webhook" class="webhook" source={source}>
      {hook && (
        <div class="operate">
          <Facts of={factsOf(hook)} />
          {may("engineer") && (
            <div class="buttons">
              <button onClick={() => configure(hook)}>{isOff ? "Set up" : "Change"}</button>
              <button
                disabled={isOff}
                onClick={() => attempt("The test was delivered", sendTest())}
              >
                Test
              </button>
              <button disabled={isOff} onClick={() => turnOff(hook)}>
                Turn off
              </button>
            </div>
          )}
        </div>
      )}
    </Panel>
  );
}
