# SURVIVOR-2: The unit of a latched turbine leaps an hour ahead of the others when its hosts reboot

**State:** fixed

**Found by:** an independent test of the fix of [UNIT-2](unit-2.md).

**Showed:** One of two turbines had a latched stop, and the plant was restarted in good order. Later the three hosts rebooted, while the plant and the gateways ran on and no disk was lost. That turbine's unit came back 360,000 cycles ahead of the other, and stayed there. Each order for both then had two start cycles, and was `late` at the sound turbine. One that named a cycle 0.3 s ahead started at once there, 28 cycles before its neighbour. That breaks O4, and UNIT-2's cost allows such a leap only if the plant loses its disk or stops without warning. It showed in three runs of three, and not if the turbine was restarted before the reboot. The fix of UNIT-2 caused it: the build before kept both units on one time.

**Cause:** `first_unused_cycle` in src/core/unit/base_search.cpp takes a turbine with no `accepted_cycle` for one that has just restarted. But a latched turbine accepts no command, however long it has run. Its `Preface::saved_by` names the run before this one, and the unit has saved this one, so its disk seems old. Neither `Preface::last_pair` nor the run that the sample shows is consulted.

**Fix:** A turbine has kept the time if it shows its run, which it does from its first pair on, latched or not.

**Test:** `AUnit.KeepsItsTimeIfItsReplicasRestartUnderATurbineThatIsLatchedSinceItsStart`.

**Cost:** none
