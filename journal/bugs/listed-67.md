# LISTED-67: History and a stop's recording can be lost, and HTTP switches a law untested

**State:** fixed

**Found by:** a review of the project's own record ([docs/watching.md](../../docs/watching.md), [NEW-96](new-96.md)). It has been reproduced, as far as its test goes.

**Showed:** A power cut lost minutes of history (A5). A stop's recording dies with the turbine's process (A6). The console and HTTP switch a law with no test or batches, even one that is known to be faulty (G10).

**Cause:** History was synced rarely, src/core/actuator/black_box.hpp is kept in memory, and only the command line tests a law.

**Fix:** A stop and its recording are synced as a gateway writes them, and the rest of the history every 10 s. A plant stores each recording for as long as its turbine repeats it, and the turbine's next run sends it again ([stored-recordings](../stored-recordings.md)). The gateway refuses to give a law to a further turbine while it is faulty at any, as `tidal law rollout` does. G10 promises the test and the batches only of that command.

**Test:** `APowerCut.LosesNoStopThatTheHistoryHasShown`, `BlackBoxTest.SendsWhatItsLastRunHandedOverAndThenHasItDropped`, `RecordingStore.GivesEachRunWhatTheLastOneKeptUnlessThatIsDamaged` and `AFaultyLaw.IsGivenToNoFurtherTurbine`.

**Cost:** One more sync every 10 s at a gateway, and a few at the plant for each latched stop. A crash loses the last quarter of a second of a recording, and the cycles in which the plant is down were never measured.
