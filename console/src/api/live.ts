// The gateway's live stream of frames, and whether the newest frame is current or stale.
//
// A browser opens at most six connections to a gateway, for all its tabs together, and a stream
// holds one. With a stream for each tab, none would be left for a stop. So a tab passes its frames
// on to the others, and opens a stream only while it gets none from them.
import { batch, computed, signal } from "@preact/signals";
import { before, between, Freshness, instant, type Instant } from "./freshness";
import {
  betterInformedThan,
  callAt,
  failOver,
  fetchGateways,
  gateways,
  get,
  moveTo,
  sleep,
  type GetBody,
  type Schema,
} from "./gateways";
import { checkSession } from "./session";

export type Frame = Schema<"Frame">;

export const stale_after_ms = 700; // so that stale data is marked within a second, even a tick late
const give_up_after_ms = 1200;
const late_after_ms = 500; // a frame that arrives older than this is stale before the next is due
const cut_off_for_ms = 3000;
const tick_ms = 100;
const comparison_period_ms = 2000;
const cycle_offsets_period_ms = 3000;

export const now = signal(instant());
const tick = () => (now.value = instant());
setInterval(tick, tick_ms);
document.addEventListener("visibilitychange", tick); // a hidden tab's timers may not have run

/** The frame was written no earlier than `written`, and at most `doubt_ms` later. */
export const newest = signal<{ frame: Frame; written: Instant; doubt_ms: number } | undefined>(
  undefined,
);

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

/** The array's cycle, extrapolated likewise. It lags by the stream's delay, and is never ahead. */
export function cycleNow(): number {
  if (!newest.value) return 0;
  const { frame, written, doubt_ms } = newest.value;
  const least_age_ms = between(written, instant()) - doubt_ms;
  return frame.summary.cycle + Math.floor(least_age_ms / cycle_ms.value);
}

let cycleOffsets: readonly number[] = [];

/** How far this turbine's cycle is ahead of the array's. That is large only after a clock jump. */
export const cycleOffsetOf = (turbine: number) => cycleOffsets[turbine] ?? 0;

let knownStops: readonly string[] | undefined;

const known_stops_wait_ms = 500;

/** Each turbine's newest stops. If no gateway answers soon, they are those of a few seconds ago. */
export async function readKnownStops(): Promise<readonly string[]> {
  await Promise.race([fetchCycles().catch(() => {}), sleep(known_stops_wait_ms)]);
  return knownStops ?? [];
}

async function fetchCycles() {
  const { cycles, known_stops } = await get<GetBody<"/api/v1/cycles">>("/cycles");
  knownStops = known_stops;
  const median = [...cycles].sort((one, other) => one - other)[cycles.length >> 1]!;
  cycleOffsets = cycles.map((cycle) => cycle - median);
}

async function* eventsOf(body: ReadableStream<BufferSource>): AsyncGenerator<string> {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  for (let unfinished = ""; ;) {
    const { value, done } = await reader.read();
    if (done) return;
    // A large farm's frame comes in many parts, and only the new part is searched.
    const lines = value.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop()!;
    const last = lines.filter((line) => line.startsWith("data:")).at(-1);
    if (last) yield last.slice("data:".length);
  }
}

function show(frame: Frame, written: Instant, doubt_ms: number) {
  batch(() => {
    newest.value = { frame, written, doubt_ms };
    tick();
  });
}

interface SharedFrame {
  rank: number;
  gateway: string;
  data: string;
  written_wall_ms: number; // tabs share the wall clock, but not the steady one
  doubt_ms: number;
}

/** The other tabs at this address. Of two that both have a stream, the higher rank gives it up. */
class Tabs {
  private readonly channel = new BroadcastChannel("frames");
  private readonly rank = Math.random();
  private shared?: Instant;
  private received?: Instant;

  constructor(ended: AbortSignal) {
    this.channel.onmessage = ({ data }) => this.receive(data);
    ended.addEventListener("abort", () => this.channel.close());
  }

  get areSending() {
    return isRecent(this.received);
  }

  share(gateway: string, data: string, written: Instant, doubt_ms: number) {
    this.shared = instant();
    const shared: SharedFrame = {
      rank: this.rank,
      gateway,
      data,
      written_wall_ms: written.wall_ms,
      doubt_ms,
    };
    this.channel.postMessage(shared);
  }

  private receive({ rank, gateway, data, written_wall_ms, doubt_ms = 0 }: SharedFrame) {
    if (rank > this.rank && isRecent(this.shared)) return;
    const arrived = instant();
    const age_ms = arrived.wall_ms - written_wall_ms;
    if (age_ms < 0 || age_ms > stale_after_ms) return;
    this.received = arrived;
    moveTo(gateway);
    show(JSON.parse(data), before(arrived, age_ms), doubt_ms);
  }
}

const isRecent = (then?: Instant) => !!then && between(then, instant()) <= late_after_ms;

async function leaveIfAnotherHearsMore(gateway: string, connection: AbortController) {
  for (await sleep(comparison_period_ms); !connection.signal.aborted;) {
    const better = await betterInformedThan(gateway);
    if (better && !connection.signal.aborted) {
      // It comes first once this one has been put last.
      moveTo(better);
      moveTo(gateway);
      return connection.abort();
    }
    await sleep(comparison_period_ms);
  }
}

/**
 * Ends when the gateway dies, hangs, falls behind, or is cut off from the array, or when another tab
 * takes over.
 */
async function watchThrough(gateway: string, tabs: Tabs, ended: AbortSignal) {
  const connection = new AbortController();
  let lastFrame = instant();
  let lastArrayData = lastFrame;
  const freshness = new Freshness(lastFrame);
  const check = () => {
    const isSilent = between(lastFrame, instant()) > give_up_after_ms;
    const isCutOff = between(lastArrayData, instant()) > cut_off_for_ms;
    if (isSilent || isCutOff || tabs.areSending || ended.aborted) connection.abort();
  };
  const watchdog = setInterval(check, tick_ms);
  // A browser may freeze a hidden tab, which would keep its connection for as long.
  document.addEventListener("freeze", () => connection.abort(), { signal: connection.signal });
  void leaveIfAnotherHearsMore(gateway, connection);

  try {
    const response = await callAt(gateway, "/stream", { signal: connection.signal });
    if (!response.ok) return;
    for await (const data of eventsOf(response.body!)) {
      if (tabs.areSending) return;
      const frame: Frame = JSON.parse(data);
      const written = freshness.written(frame.utc_ms, instant());
      if (frame.turbines.condition.some((condition) => condition !== "stale"))
        lastArrayData = written;
      if (isRecent(written)) {
        lastFrame = written;
        tabs.share(gateway, data, written, freshness.doubt_ms);
      }
      show(frame, written, freshness.doubt_ms);
      check(); // a hidden tab's timers are slow, and other tabs may depend on this one
    }
  } finally {
    clearInterval(watchdog);
    connection.abort();
  }
}

export async function watchUntil(ended: AbortSignal) {
  const ignore = () => {}; // whatever went wrong, the remedy is the next gateway
  const tabs = new Tabs(ended);
  void (async () => {
    for (; !ended.aborted; await sleep(cycle_offsets_period_ms)) await fetchCycles().catch(ignore);
  })();
  if (gateways.value.length === 1) await fetchGateways().catch(ignore);
  for (; !ended.aborted; await sleep(tick_ms)) {
    if (tabs.areSending) continue;
    await watchThrough(gateways.value[0]!, tabs, ended).catch(ignore);
    if (ended.aborted || tabs.areSending) continue;
    failOver();
    void checkSession();
    if (gateways.value.length === 1) await fetchGateways().catch(ignore);
  }
}
