# STRESS-5: Replicas that resume from a pause hold up the healthy ones beside them

**State:** fixed

**Found by:** an independent test of lanes, networks and clock sources.

**Showed:** Of 100 turbines on half-busy cores, each unit's replica 0 was paused for 1.8 s. About half the resumptions cost 3 to 119 cycles, and kills cost none. By P7 a rejoin delays no healthy loop.

**Cause:** A trace of the scheduler showed a resumed replica taking up to 400 µs to read its inbox, and about 100 µs in each of its next five wakes, where a usual one takes 25. Its lane woke it by turbine number, ahead of healthy replicas, and the core was full for 30 ms.

**Fix:** A lane counts the frames that wait from each turbine. A replica with over two is behind, and is woken only when no other is due. The lowest such turbine keeps its turn, once a cycle ([stalls-and-shedding](../stalls-and-shedding.md)). The case then missed no cycle, where it had missed 56 to 197 at each return.

**Test:** `SharedCores.LetPausedControllersCatchUpWithoutDelayingTheOthers` and `HostsThatAreTooSmall.StillBringBackALowGroupThatWasPaused`.

**Cost:** A replica that is behind catches up more slowly on a busy core.
