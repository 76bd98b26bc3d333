# NOISE-1: One slow replica stops a turbine, where a dead one costs at most a cycle

**State:** open, tried

**Showed:** One replica is up to 12 ms late, and the other two 1.9 ms, which a drill calls on time. A search in virtual time finds three missed cycles in a row, and stops.

**Cause:** A slow replica can win a promise in every cycle, which silences the working leader, and not use it. And a Prepare is answered from 2.75 ms into the cycle, though a leader's wake is rounded up to a tick, so that one that is under two slots late may propose at 3.5 ms.

**Fix:** Tried, and not kept yet. A peer that was promised in the last three cycles, and has not proposed since, is promised again only in the last takeover slot. Any replica but the designated leader is promised from 3.625 ms. With both, the search finds no two misses in a row; with only the first, 272 stops remain. Both only delay a promise, which the models allow, and the fixed seeds found no fault in them. But at least three regression tests then pass with their bugs put back: those of `member-left-behind-blocks-its-unit`, `members-of-two-generations-wait-for-ever` and `present-after-a-long-silence` in `tests/mutants/mended.toml`. They must be aimed again first.

**Test:** `tests/bugs/noise/repro/slow_replica_stops_turbine.sh`, as an expected failure.

**Cost:** none so far. The fix would end a takeover from a dead leader about 0.6 ms later.
