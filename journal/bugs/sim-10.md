# SIM-10: The planner accepts timings under which P4 fails

**State:** fixed

**Found by:** the audit.

**Showed:** With the clock bound that the planner named as enough, and one host dead, turbines stopped or never started. It took a long cycle or a poor oscillator.

**Cause:** The least bound left out the 500 ppm by which clocks steer, and the standing offset of drift beyond that rate.

**Fix:** `least_clock_bound` takes both from the clock's own constants, where they outweigh the convergence error. We tried 64 timings at their least bound, with cycles of 5 to 100 ms, trips of 30 to 600 µs and drifts of 20 to 5,000 ppm. The planner refused four for their slots, and the other 60 kept every promise in three seeds each. The campaign still draws only the default timing.

**Test:** `LeastClockBound.IsEnoughToServeWithOneHostDead`, with a planted bug.

**Cost:** A config with such a timing is now refused, with the bound that it needs. The default timing needs 241 µs, as before.

**Attacked:** 40 random timings at their least bound, with the delay split between wire and jitter,
and a host killed, paused or cut off before another died. Every promise held in two seeds each.
