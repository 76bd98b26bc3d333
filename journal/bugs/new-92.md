# NEW-92: An abandoned order to force a cold start applies when its gateway wakes

**State:** fixed

**Found by:** a tester of the core.

**Showed:** The sender gave up, and waited for the missing disk instead. The gateway woke and forced the cold start. A saved stop was
lost, and the turbine started.

**Cause:** This route alone did not ask how long its call had waited ([KNOWN-4](known-4.md), [NEW-12](new-12.md)).

**Fix:** It does, and refuses such a call.

**Test:** `MaintenanceLocks.MeetNoColdStartThatWasForcedByAnOrderWhichWaitedInAGatewayThatHung`, and
`tests/bugs/promises/repro/abandoned_force_loses_a_saved_stop.py`.

**Cost:** None.
