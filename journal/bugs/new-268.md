# NEW-268: With slow disks at every gateway, a power cut takes more than 20 ms of the audit trail

**State:** open, tried

**Found by:** the promise check.

**Showed:** Both gateways' syncs took 0.4 s. A stop and a limit that were answered 0.25 s before a power cut were in force afterwards,
and in no entry. That breaks C5.

**Cause:** An order is sent once another gateway has its entry in memory, and its answer does not wait for the trail. Up to two syncs'
worth of entries are then on no disk.

**Fix:** In part. Once a gateway's own sync has taken 0.1 s, its answer to a setpoint, curtailment, restart or change of parameters waits until any
disk has the entry, for a second at most. That leaves a stop, which must be made with no disk (C8); an order in the first 0.1 s of the first slow sync;
disks that take longer than that second;
a repeat that is answered as before; and an order that was never answered. It also leaves Modbus, where a stop
may be queued behind such an answer. To hold every order back until a sync would put the gateways' slowest moments in front of every setpoint.

**Test:** `TwoGateways.AnswerAllButAStopOnlyOnceADiskThatIsKnownToBeSlowHasItsEntry`. What is left is in
`tests/bugs/promises/repro/outcome_of_a_saved_order_is_lost_with_slow_disks.py`, as an expected failure.

**Cost:** With a slow disk an answer comes up to a second later. The order takes effect as soon as before.

**Attacked:** With one to three real gateways whose syncs took 0.4 and 1.2 s, `tidal set` still exited with 0, in at most 1.2 s, and stops were
answered within 0.05 s. No power was cut, so whether the entry survives was not tried.
