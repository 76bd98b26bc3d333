// How old is the newest frame? Not the time since it arrived: frames that queued up in a network or
// a sleeping tab arrive in a burst, and would pass for live. Nor the browser's time less the
// frame's, since the two clocks may be minutes apart. So the quickest frame of a connection gives
// the offset between the clocks, and any other frame's delay is measured against that one.

/** The steady clock stops while a laptop sleeps, and the wall clock can be set back. */
export interface Instant {
  steady_ms: number;
  wall_ms: number;
}

export const instant = (): Instant => ({ steady_ms: performance.now(), wall_ms: Date.now() });

export const between = (then: Instant, now: Instant) =>
  Math.max(now.steady_ms - then.steady_ms, now.wall_ms - then.wall_ms);

export class Freshness {
  private least_offset_ms = Infinity;

  /** When, by this browser's clocks, a frame that has just arrived was written. */
  written(frame_utc_ms: number, now: Instant): Instant {
    const offset_ms = now.wall_ms - frame_utc_ms;
    this.least_offset_ms = Math.min(this.least_offset_ms, offset_ms);
    const late_ms = offset_ms - this.least_offset_ms;
    return { steady_ms: now.steady_ms - late_ms, wall_ms: now.wall_ms - late_ms };
  }
}
