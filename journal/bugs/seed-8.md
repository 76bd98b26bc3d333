# SEED-8: On busy cores, the last turbines of a station may never start

**State:** open, tried

**Found by:** runs of the simulator on shared cores.

**Showed:** With 200 turbines on three hosts of one core each, a few turbines at the ends of their stations had no command 20 s after a cold start.
That happened for 2 of 26 seeds at 2826b930, and for 4 of 28 in format 14. Those turbines stay stopped.

**Cause:** The running array needs 96% of those cores. A lane that is never idle leaves its core idle for a sixteenth of each cycle, since Linux would otherwise stop it, so it then sheds its highest turbines for good. A first start needs all three replicas, and one of theirs is never woken.

**Fix:** In part. Lanes and their rest are gone, and the case now starts with seeds 1 to 6. But the simulator does not model the supervisor, which takes real-time priority from whatever exceeds 90% of a host's cores. No real array has been started that full.

**Test:** `tests/open_bugs/scenarios/cold-start-on-busy-cores.toml`.

**Cost:** none
