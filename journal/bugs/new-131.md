# NEW-131: The limit beside a keyed stop is applied over a newer one after a short hang

**State:** fixed

**Found by:** a tester of a fix

**Showed:** A gateway was paused for 1.4 s with a keyed stop and limit. When it woke, it put 32 turbines back over a
newer limit.

**Cause:** An expired stop is issued again, and took its values along. A hang was noted only for an order without a
label, and only before it was first sent.

**Fix:** A hang is noted at every step of a stop, and its values are then left out. Every gateway sends the
successors of a labelled stop ahead of their values, so they are alike at all, and it still applies once.

**Test:** `Stops.LeaveOutTheirValuesIfTheyExpiredWhileTheGatewayHung`, `Stops.WithALabelAreIssuedAgainAheadOf…`.

**Cost:** Those values are a revision of their own, and can expire after the stop is saved. The answer says so. In
format 10 a labelled stop is still issued again whole, as the previous release does, so the case remains there: [NEW-147](new-147.md).
