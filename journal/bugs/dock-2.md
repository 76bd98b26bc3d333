# DOCK-2: A gateway that has heard no host since its start gives up the last copy of a lock

**State:** fixed

**Found by:** an independent test of the fixes to gateways and tools.

**Showed:** As [QUAY-4](quay-4.md), but the gateways' disks were replaced while no host ran. Each gateway was `current` and exited with 0, and the confirmation then let the turbine generate without its lock, or its stop. That breaks B12 and P17. It showed in three runs of three.

**Cause:** A leaving gateway judged whether it had the last copy by the unit's last report. With no report it could not tell, and exited with 0.

**Fix:** A leaving gateway exits with 0 only once another shows synced entries that cover its own, and an empty one starts as a copy. Neither needs a unit's report. See [the design](../witness-handover.md).

**Test:** `TheOnlyWitness.KeepsItsDiskUntilTheOtherHasACopy`, `ReplacedAtRandom.StillHoldOldDisksAndGiveThemBackEveryOrder`, and the trial `gateways_whose_disks_are_replaced_in_turn_keep_what_they_witnessed`.

**Cost:** A gateway that alone has witnessed the last state of a silent turbine exits with 1, until the other's disk has been replaced or the turbine is back.
