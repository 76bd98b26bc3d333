// Data that the stream does not carry is polled for as long as a page shows it.
import { signal, useComputed, useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { between, instant, type Instant } from "./freshness";
import { gateways, get, sleep } from "./gateways";
import { isStale, now, stale_after_ms } from "./live";

/** Often enough that what is shown as current is under a second old. */
export const fast_poll_ms = 200;
export const poll_ms = 1000;
export const slow_poll_ms = 3000;

/** Incremented after each change made from this page, so that every resource is fetched at once. */
export const editCount = signal(0);

export interface Resource<Body> {
  value?: Body;
  stale: boolean;
  failure?: string;
}

export function useResource<Body>(
  path: string,
  period_ms: number,
  version = 0,
  read = get<Body>,
): Resource<Body> {
  const last = useSignal<{ path: string; value: Body; asked: Instant } | undefined>(undefined);
  const failure = useSignal<string | undefined>(undefined);

  useEffect(() => {
    let wanted = true;
    void (async () => {
      while (wanted) {
        const asked = instant();
        try {
          const value = await read(path);
          if (!wanted) return;
          last.value = { path, value, asked };
          failure.value = undefined;
        } catch (error) {
          if (wanted) failure.value = (error as Error).message;
        }
        await sleep(period_ms);
      }
    })();
    return () => (wanted = false);
  }, [path, version, editCount.value, gateways.value]);

  const isOld = useComputed(
    () => !!last.value && between(last.value.asked, now.value) > period_ms + stale_after_ms,
  );
  return {
    value: last.value?.path === path ? last.value.value : undefined,
    stale: isOld.value || isStale.value,
    failure: failure.value,
  };
}
