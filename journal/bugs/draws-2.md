# DRAWS-2: The checker blames a unit that is rightly blocked just after its plant's restart

**State:** fixed

**Found by:** a campaign of fresh seeds, in seed 3564333747405832.

**Showed:** Just after a cold start from revision 18, the unit was blocked as `setpoints_lost` for 577 cycles, until a start was forced from revision 6. The checker reported P4, "with at most one replica lost".

**Cause:** The block was right: all three replicas were killed, and came back on disks with revision 6. Such a wait is usually part of a latched stop. But the turbine had restarted, had obeyed nothing, and so latched none. `dies_before_saving` in src/lab/check/outages.cpp allows for that, but took a run to be saved within three cycles of its first decision. Here the replicas died in the fourth, and the turbine had not yet been told.

**Fix:** The checker reads from the turbine's records when it was told. It allows for that no longer than it does for any restart.

**Test:** `ARestartedPlant.MayLoseItsReplicasWhileTheyWaitToSaveItsRun`.

**Cost:** none
