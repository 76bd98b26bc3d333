// An error that is thrown while a part is drawn would end all drawing, and take Stop with it.
import type { ComponentChildren } from "preact";
import { useErrorBoundary, useLayoutEffect } from "preact/hooks";
import { route } from "../navigation";
import { Mark } from "./Panel";

interface Props {
  name: string;
  children: ComponentChildren;
  /** What to offer in place of the children, once they have failed. */
  instead?: ComponentChildren;
  /** Removes the cause, where that can be done. */
  beforeRetry?: () => void;
}

/** Confines an error to its children, which are tried again on request or on the next page. */
export function Guard({ name, children, instead, beforeRetry }: Props) {
  const [error, forget] = useErrorBoundary((error) => reportError(error));
  function retry() {
    if (!error) return;
    beforeRetry?.();
    forget();
  }
  useLayoutEffect(retry, [route.value]);
  if (!error) return <>{children}</>;
  return (
    <div>
      <p class="empty marked" role="alert">
        <Mark severity="medium" />
        {name} has failed: {`${error}`}
        <button onClick={retry}>Try again</button>
      </p>
      {instead}
    </div>
  );
}
