// A new entry for the logbook. What was typed stays until a gateway has taken it, through a look at
// another page, a reload or a new login, and is shown only to whoever typed it.
import { signal } from "@preact/signals";
import { callAny, randomId } from "../api/gateways";
import { identity, may } from "../api/session";
import { attempt } from "../parts/Dialog";
import { turbineIn, TurbineInput } from "../parts/Field";
import { Panel } from "../parts/Panel";

/** The key makes sending it again harmless. */
type Draft = { text: string; turbine: string; key: string };

const drafts = signal(
  new Map(JSON.parse(sessionStorage.getItem("drafts") ?? "[]") as [string, Draft][]),
);
drafts.subscribe((byAuthor) => sessionStorage.setItem("drafts", JSON.stringify([...byAuthor])));

const draftOf = (author: string): Draft =>
  drafts.value.get(author) ?? { text: "", turbine: "", key: randomId() };

function edit(author: string, change: Partial<Draft>) {
  drafts.value = new Map(drafts.value).set(author, { ...draftOf(author), ...change });
}

async function write(author: string) {
  const sent = draftOf(author);
  const body = { ...sent, turbine: turbineIn(sent.turbine) };
  if (!(await attempt("Written", callAny("/logbook", { method: "POST", body })))) return;
  const { text, key } = draftOf(author);
  if (key !== sent.key) return; // a second press of Write was answered first
  const unsent = text.startsWith(sent.text) ? text.slice(sent.text.length).trimStart() : text;
  edit(author, { text: unsent, key: randomId(), ...(!unsent && { turbine: "" }) });
}

export function NewEntry() {
  const author = identity.value?.name ?? "";
  const { text, turbine } = draftOf(author);
  function keep({ target }: Event) {
    const { name, value } = target as HTMLInputElement;
    edit(author, { [name]: value });
  }
  function submit(event: SubmitEvent) {
    event.preventDefault();
    void write(author);
  }
  return (
    <Panel title="New entry">
      {may("operator") ? (
        <form class="operate" onInput={keep} onSubmit={submit}>
          <textarea
            name="text"
            aria-label="Text"
            required
            maxLength={2000}
            placeholder="What should the next shift know?"
            value={text}
          />
          <label class="field">
            <span>About a turbine (optional)</span>
            <TurbineInput value={turbine} />
          </label>
          <button class="primary">Write</button>
          <small>An entry can never be changed. To correct one, write another.</small>
        </form>
      ) : (
        <p class="empty">Only operators and engineers may write.</p>
      )}
    </Panel>
  );
}
