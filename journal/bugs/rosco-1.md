# ROSCO-1: With 400 turbines under ROSCO, one 32-core machine breaks P4 and P7

**State:** open, tried

**Found by:** [drills](../../docs/performance.md#rosco).

**Showed:** In each of six drills with faults, turbines missed cycles and stopped needlessly, and in four some latched. One of three runs without faults latched a turbine too. With 200 turbines no cycle was missed.

**Cause:** ROSCO takes 1.4 to 1.8 times the shipped law's CPU. The busiest core is then 90 to 100% busy, and its lanes shed their highest turbines. The guardian makes that worse by moving lanes to full cores, but a drill [without moves](../busy-or-stalled.md) broke both promises too.

**Fix:** None. In 77743a8e a lane waited before it went to a busy core. That [missed fewer cycles](../libraries-in-service.md#one-start-for-each-host), but every run still broke both promises, and it was taken out.

**Test:** `tidal drill` on `bench/scenarios/rosco-faults.toml`, by hand. It needs 32 cores, so CI has no case for it.

**Cost:** none
