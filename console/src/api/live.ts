// The gateway's live stream of frames, and whether the newest frame is current or stale.
import { batch, computed, signal } from "@preact/signals";
import { between, Freshness, instant, type Instant } from "./freshness";
import {
  callAt,
  failOver,
  fetchGateways,
  gateways,
  get,
  sleep,
  type GetBody,
  type Schema,
} from "./gateways";
import { checkSession } from "./session";

export type Frame = Schema<"Frame">;

export const stale_after_ms = 700; // so that stale data is marked within a second, even a tick late
const give_up_after_ms = 1200;
const cut_off_for_ms = 3000;
const tick_ms = 100;
const cycle_offsets_period_ms = 3000;

export const now = signal(instant());
const tick = () => (now.value = instant());
setInterval(tick, tick_ms);
document.addEventListener("visibilitychange", tick); // a hidden tab's timers may not have run

export const newest = signal<{ frame: Frame; written: Instant } | undefined>(undefined);

export const age_ms = computed(() =>
  newest.value ? between(newest.value.written, now.value) : Infinity,
);
export const isStale = computed(() => age_ms.value > stale_after_ms);

/**
 * The newest frame, or nothing once it is stale, so that a page cannot show an old value by
 * mistake.
 */
export const frame = computed(() => (isStale.value ? undefined : newest.value?.frame));

export const cycle_ms = computed(() => (newest.value?.frame.summary.cycle_us ?? 0) / 1000);
export const turbineCount = computed(() => newest.value?.frame.turbines.state.length ?? 0);
export const inServiceCount = computed(() => newest.value?.frame.summary.turbines ?? 0);

/** A retired turbine keeps its number, and so its place in `turbineCount` and in every list. */
export const isInService = (id: number) => newest.value?.frame.turbines.state[id] !== "retired";

/** The gateway's time, which labels all history. It is extrapolated while the stream is down. */
export const utc_ms = computed(() =>
  newest.value ? newest.value.frame.utc_ms + age_ms.value : now.value.wall_ms,
);

/** The array's cycle, extrapolated likewise. It lags by the stream's delay. */
export function cycleNow(): number {
  if (!newest.value) return 0;
  const { frame, written } = newest.value;
  return frame.summary.cycle + Math.floor(between(written, instant()) / cycle_ms.value);
}

let cycleOffsets: readonly number[] = [];

/** How far this turbine's cycle is ahead of the array's. That is large only after a clock jump. */
export const cycleOffsetOf = (turbine: number) => cycleOffsets[turbine] ?? 0;

async function fetchCycleOffsets() {
  const { cycles } = await get<GetBody<"/api/v1/cycles">>("/cycles");
  const median = [...cycles].sort((one, other) => one - other)[cycles.length >> 1]!;
  cycleOffsets = cycles.map((cycle) => cycle - median);
}

async function* eventsOf(body: ReadableStream<BufferSource>): AsyncGenerator<string> {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  for (let unfinished = ""; ;) {
    const { value, done } = await reader.read();
    if (done) return;
    const lines = (unfinished + value).split("\n");
    unfinished = lines.pop()!;
    const last = lines.filter((line) => line.startsWith("data:")).at(-1);
    if (last) yield last.slice("data:".length);
  }
}

/** Ends when the gateway dies, hangs, falls behind, or is cut off from the array. */
async function watchThrough(gateway: string, ended: AbortSignal) {
  const connection = new AbortController();
  const freshness = new Freshness();
  let lastFrame = instant();
  let lastArrayData = lastFrame;
  const watchdog = setInterval(() => {
    const isSilent = between(lastFrame, instant()) > give_up_after_ms;
    const isCutOff = between(lastArrayData, instant()) > cut_off_for_ms;
    if (isSilent || isCutOff || ended.aborted) connection.abort();
  }, tick_ms);

  try {
    const response = await callAt(gateway, "/stream", { signal: connection.signal });
    if (!response.ok) return;
    for await (const data of eventsOf(response.body!)) {
      const frame: Frame = JSON.parse(data);
      lastFrame = freshness.written(frame.utc_ms, instant());
      if (frame.turbines.condition.some((condition) => condition !== "stale"))
        lastArrayData = lastFrame;
      batch(() => {
        newest.value = { frame, written: lastFrame };
        tick();
      });
    }
  } finally {
    clearInterval(watchdog);
    connection.abort();
  }
}

export async function watchUntil(ended: AbortSignal) {
  const ignore = () => {}; // whatever went wrong, the remedy is the next gateway
  void (async () => {
    for (; !ended.aborted; await sleep(cycle_offsets_period_ms))
      await fetchCycleOffsets().catch(ignore);
  })();
  while (!ended.aborted) {
    if (gateways.value.length === 1) await fetchGateways().catch(ignore);
    await watchThrough(gateways.value[0]!, ended).catch(ignore);
    if (ended.aborted) return;
    failOver();
    void checkSession();
    await sleep(tick_ms);
  }
}
