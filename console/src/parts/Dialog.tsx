// The browser's own modal dialog, which keeps the focus inside and closes on Escape.
import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef } from "preact/hooks";

interface Props {
  title: string;
  children: ComponentChildren;
  onClose: () => void;
  /** The button that goes ahead, which Enter also presses. Without it there is only "Close". */
  action?: { label: string; run: (form: FormData) => void };
}

/** Otherwise an Enter that is held down would both raise a question and answer it. */
function ignoreHeldEnter(event: KeyboardEvent) {
  if (event.key === "Enter" && event.repeat) event.preventDefault();
}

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
        </footer>
      </form>
    </dialog>
  );
}
