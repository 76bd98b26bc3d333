// Dialogs and notices, which any part of a page may raise.
import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef } from "preact/hooks";
import { Problem, sleep, type Schema } from "../api/gateways";
import { withNames } from "../api/names";
import { editCount } from "../api/resource";
import { route } from "../navigation";
import { noteClosingOf } from "./doublePress";
import { Facts, Mark } from "./Panel";

interface Props {
  title: string;
  children: ComponentChildren;
  onClose: () => void;
  /** The button that confirms, which Enter also presses. Without it there is only "Close". */
  action?: { label: string; run: (form: FormData) => void };
  /** The action has been sent, so it can be neither repeated nor cancelled. */
  isPending?: boolean;
}

/** Otherwise an Enter that is held down would both raise a question and answer it. */
function ignoreHeldEnter(event: KeyboardEvent) {
  if (event.key === "Enter" && event.repeat) event.preventDefault();
}

/** The page's Stop button, if it has one. A dialog makes the page inert, and so repeats it. */
export const pageStop = signal<{ label: string; run: () => void } | undefined>(undefined);

/** The browser's own modal dialog, which keeps the focus inside and closes on Escape. */
export function Dialog({ title, children, onClose, action, isPending }: Props) {
  const dialog = useRef<HTMLDialogElement>(null);
  const heading = useId();
  useLayoutEffect(() => {
    const element = dialog.current!;
    element.showModal();
    return () => {
      noteClosingOf(element);
      element.close(); // which gives the focus back to where it was
      // After a click in the dialog, Chromium gives a field its focus without a caret.
      const field = document.activeElement;
      if (field instanceof HTMLInputElement) {
        field.blur();
        field.focus();
      }
    };
  }, []);

  function submit(event: SubmitEvent) {
    event.preventDefault();
    if (!isPending) action?.run(new FormData(event.target as HTMLFormElement));
  }

  return (
    <dialog ref={dialog} aria-labelledby={heading} onCancel={onClose}>
      <form onSubmit={submit} onKeyDown={ignoreHeldEnter}>
        <h2 id={heading}>{title}</h2>
        {children}
        <footer>
          {action && (
            <button class="primary" aria-disabled={isPending}>
              {action.label}
            </button>
          )}
          <button type="button" onClick={onClose}>
            {action && !isPending ? "Cancel" : "Close"}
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
  action?: { label: string; run: (form: FormData) => unknown };
  isPending?: boolean;
  failure?: string;
}

const notice_ms = 5000;

const question = signal<Question | undefined>(undefined);
const notice = signal<{ text: string; isWarning: boolean } | undefined>(undefined);

// A question is about its page, and would be misread over another.
route.subscribe(() => {
  if (question.peek()?.action) question.value = undefined;
});

export function show(title: string, content: ComponentChildren) {
  question.value = { title, content };
}

/**
 * If `run` returns a promise, the dialog waits for it. If that fails, the dialog says why, and
 * keeps what was typed.
 */
export function ask(
  title: string,
  content: ComponentChildren,
  label: string,
  run: (form: FormData) => unknown,
) {
  question.value = { title, content, action: { label, run } };
}

/** Nothing was typed that could be lost, so this closes at once, however long `run` takes. */
export function confirm(title: string, facts: Record<string, string>, run: () => void) {
  ask(title, <Facts of={facts} />, "Confirm", () => void run());
}

export function dismissAll() {
  question.value = notice.value = undefined;
}

/** Only a gateway's own sentences have numbers in place of names. */
const textOf = (error: Error) =>
  error instanceof Problem ? withNames(error.message) : error.message;

export function warn(error: Error) {
  notice.value = { text: textOf(error), isWarning: true };
}

/** It goes after a few seconds, or when `until` is over. */
export function inform(text: string, until: Promise<unknown> = sleep(notice_ms)) {
  const shown = (notice.value = { text, isWarning: false });
  void Promise.allSettled([until]).then(() => notice.value === shown && (notice.value = undefined));
}

/** Shows that a call has succeeded, and rejects if it has not. For the action of a dialog. */
export async function announce<Body = object>(done: string, call: Promise<Response>) {
  try {
    const body: Body & Partial<Schema<"Receipt">> = await (await call).json();
    const isUnsaved = body.outcome === "one_copy" || body.outcome === "memory_only";
    if (isUnsaved) warn(new Error(`${done}, but it is not on two gateways' disks yet`));
    else if (body.outcome === "unknown")
      warn(new Error(`${done}, but its audit entry may be lost`));
    else inform(done);
    return body;
  } finally {
    editCount.value++;
  }
}

/** Shows the outcome of a call. A warning stays until it is dismissed. */
export const attempt = <Body = object,>(done: string, call: Promise<Response>) =>
  announce<Body>(done, call).catch((error: Error) => void warn(error));

async function answer(form: FormData) {
  const asked = question.value!;
  const pending = (question.value = { ...asked, isPending: true, failure: undefined });
  try {
    const outcome = asked.action!.run(form);
    if (outcome instanceof Promise) await outcome;
    if (question.value === pending) question.value = undefined;
  } catch (error) {
    if (question.value !== pending) return warn(error as Error);
    question.value = { ...asked, failure: textOf(error as Error) };
  }
}

export function Prompts() {
  const { title, content, action, isPending, failure } = question.value ?? {};
  return (
    <>
      {title && (
        <Dialog
          key={title}
          title={title}
          onClose={() => (question.value = undefined)}
          action={action && { ...action, run: answer }}
          isPending={isPending}
        >
          {content}
          {failure && (
            <p class="marked failure" role="alert">
              <Mark severity="medium" />
              {failure}
            </p>
          )}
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
