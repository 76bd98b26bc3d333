# NEW-263: After more than eight latched stops in quick succession, part of the first ones' recordings is lost

**State:** open, tried

**Found by:** a tester of the clients.

**Showed:** A unit's replicas stalled three times for 1.5 s, and a client restarted the turbine each time. The first stop had about 80
of its 201 cycles at both gateways, for good. That breaks A6.

**Cause:** The turbine had room for two stops, and drops its oldest entry whether or not a replica has heard it.

**Fix:** It now has room for eight, and repeats them for three rounds. That mends the reported case, but twelve such stalls still lose
part of the first recordings. A turbine sends one entry a cycle, and only while a replica runs, so no fixed room is enough for every
series.

**Test:** `BlackBoxTest.KeepsEightStopsThatNoReplicaHasHeard`, and `tests/bugs/promises/repro/recording_is_lost_to_many_later_stops.py`
as an expected failure.

**Cost:** A turbine reserves four times the memory for it. With eight stops kept, a round takes 16 s.

**Attacked:** On real processes at 2e333eb9, four turbines had series of 3, 4, 5 and 8 latched stops, 0.3 to 3 s apart. All 20 recordings had their
201 cycles at the gateway that I asked. I did not try more than eight, which is known to stay open.
