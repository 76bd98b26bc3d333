// How old is the newest frame? Not the time since it arrived: frames that queued up in a network or
// a sleeping tab arrive in a burst, and would pass for live. Nor the browser's time less the
// frame's, since the two clocks may be minutes apart. A connection's first frame cannot have been
// written before it was asked for. That bounds the offset between the clocks, so that no frame is
// taken for younger than it is, even if all of them are late.
//
// An order needs the opposite bound, as a unit refuses one that is dated too far ahead. No frame
// can have arrived before it was written, so the quickest of them gives that.

/** The steady clock stops while a laptop sleeps, and the wall clock can be set back. */
export interface Instant {
  steady_ms: number;
  wall_ms: number;
}

export const instant = (): Instant => ({ steady_ms: performance.now(), wall_ms: Date.now() });

export const between = (then: Instant, now: Instant) =>
  Math.max(now.steady_ms - then.steady_ms, now.wall_ms - then.wall_ms);

export const before = (now: Instant, age_ms: number): Instant => ({
  steady_ms: now.steady_ms - age_ms,
  wall_ms: now.wall_ms - age_ms,
});

export class Freshness {
  private offset_ms?: number;
  private quickest_ms = Infinity;

  constructor(private readonly asked: Instant) {}

  /** When, by this browser's clocks, a frame that has just arrived was written. */
  written(frame_utc_ms: number, now: Instant): Instant {
    const offset_ms = now.wall_ms - frame_utc_ms;
    this.offset_ms = Math.min(this.offset_ms ?? offset_ms - between(this.asked, now), offset_ms);
    this.quickest_ms = Math.min(this.quickest_ms, offset_ms);
    return before(now, offset_ms - this.offset_ms);
  }

  /** How much later than `written` says a frame may have been written. */
  get doubt_ms(): number {
    return this.offset_ms === undefined ? 0 : this.quickest_ms - this.offset_ms;
  }
}
