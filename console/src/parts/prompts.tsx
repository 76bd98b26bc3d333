// Questions and notices, which any part of a page may raise.
import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { edits } from "../api/resource";
import type { Schema } from "../api/types";
import { Dialog } from "./Dialog";
import { Mark } from "./Mark";
import { Facts } from "./Panel";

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

/** Tells what came of a call. A warning stays until it is dismissed. */
export async function attempt<Body = object>(done: string, call: Promise<Response>) {
  try {
    const body: Body & Partial<Schema<"Receipt">> = await (await call).json();
    const isWarning = body.outcome === "one_copy" || body.outcome === "memory_only";
    const caveat = isWarning ? ", but it is not on two gateways' disks yet" : "";
    const told = (notice.value = { text: done + caveat, isWarning });
    setTimeout(() => notice.value === told && !isWarning && (notice.value = undefined), notice_ms);
    return body;
  } catch (error) {
    warn(error as Error);
    return undefined;
  } finally {
    edits.value++;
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
