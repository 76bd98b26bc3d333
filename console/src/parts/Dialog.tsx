// Dialogs and notices, which any part of a page may raise.
import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef } from "preact/hooks";
import type { Schema } from "../api/gateways";
import { editCount } from "../api/resource";
import { Facts, Mark } from "./Panel";

interface Props {
  title: string;
  children: ComponentChildren;
  onClose: () => void;
  /** The button that confirms, which Enter also presses. Without it there is only "Close". */
  action?: { label: string; run: (form: FormData) => void };
}

/** Otherwise an Enter that is held down would both raise a question and answer it. */
function ignoreHeldEnter(event: KeyboardEvent) {
  if (event.key === "Enter" && event.repeat) event.preventDefault();
}

/** The page's Stop button, if it has one. A dialog makes the page inert, and so repeats it. */
export const pageStop = signal<{ label: string; run: () => void } | undefined>(undefined);

/** The browser's own modal dialog, which keeps the focus inside and closes on Escape. */
export function Dialog({ title, children, onClose, action }: Props) {
  const dialog = useRef<HTMLDialogElement>(null);
  const heading = useId();
  useLayoutEffect(() => {
    const element = dialog.current!;
    element.showModal();
    return () => element.close(); // which gives the focus back to where it was
  }, []);

  function submit(event: SubmitEvent) {
    event.preventDefault();
    action?.run(new FormData(event.target as HTMLFormElement));
  }

  return (
    <dialog ref={dialog} aria-labelledby={heading} onCancel={onClose}>
      <form onSubmit={submit} onKeyDown={ignoreHeldEnter}>
        <h2 id={heading}>{title}</h2>
        {children}
        <footer>
          {action && <button class="primary">{action.label}</button>}
          <button type="button" onClick={onClose}>
            {action ? "Cancel" : "Close"}
          </button>
          {pageStop.value && (
            <button type="button" class="stop" onClick={pageStop.value.run}>
              {pageStop.value.label}
            </button>
          )}
        </footer>
      </form>
    </dialog>
  );
}

interface Question {
  title: string;
  content: ComponentChildren;
  action?: { label: string; run: (form: FormData) => void };
}

const notice_ms = 5000;

const question = signal<Question | undefined>(undefined);
const notice = signal<{ text: string; isWarning: boolean } | undefined>(undefined);

export function show(title: string, content: ComponentChildren) {
  question.value = { title, content };
}

export function ask(
  title: string,
  content: ComponentChildren,
  label: string,
  run: (form: FormData) => void,
) {
  question.value = { title, content, action: { label, run } };
}

export function confirm(title: string, facts: Record<string, string>, run: () => void) {
  ask(title, <Facts of={facts} />, "Confirm", run);
}

export function dismissAll() {
  question.value = notice.value = undefined;
}

export function warn(error: Error) {
  notice.value = { text: error.message, isWarning: true };
}

/** Shows the outcome of a call. A warning stays until it is dismissed. */
export async function attempt<Body = object>(done: string, call: Promise<Response>) {
  try {
    const body: Body & Partial<Schema<"Receipt">> = await (await call).json();
    const isWarning = body.outcome === "one_copy" || body.outcome === "memory_only";
    const caveat = isWarning ? ", but it is not on two gateways' disks yet" : "";
    const shown = (notice.value = { text: done + caveat, isWarning });
    setTimeout(() => notice.value === shown && !isWarning && (notice.value = undefined), notice_ms);
    return body;
  } catch (error) {
    warn(error as Error);
    return undefined;
  } finally {
    editCount.value++;
  }
}

export function Prompts() {
  const { title, content, action } = question.value ?? {};
  const close = () => (question.value = undefined);
  function run(form: FormData) {
    close();
    action!.run(form);
  }
  return (
    <>
      {title && (
        <Dialog key={title} title={title} onClose={close} action={action && { ...action, run }}>
          {content}
        </Dialog>
      )}
      <div role="status" class="notices">
        {notice.value && (
          <p class="marked">
            {notice.value.isWarning && <Mark severity="medium" />}
            {notice.value.text}
            <button onClick={() => (notice.value = undefined)}>Dismiss</button>
          </p>
        )}
      </div>
    </>
  );
}
