# LISTED-67: History and a stop's recording can be lost, and HTTP switches a law untested

**State:** open, tried

**Found by:** a review of the project's own record ([docs/watching.md](../../docs/watching.md), [NEW-96](new-96.md)). It has been reproduced, as far as its test goes.

**Showed:** A power cut lost minutes of history (A5). A stop's recording dies with the turbine's process (A6). The console and HTTP switch a law with no test or batches, even one that is known to be faulty (G10).

**Cause:** History was synced rarely, src/core/actuator/black_box.hpp is kept in memory, and only the command line tests a law.

**Fix:** In part. A stop and its recording are synced as they are written, and the rest of the history every 10 s. To try: store recordings at the plant, and have the gateway refuse a law that has failed.

**Test:** `tests/open_bugs/cluster/a_stops_recording_dies_with_the_plants_process.py`, for the recording. The fixed part has `APowerCut.LosesNoStopThatTheHistoryHasShown`.

**Cost:** One more sync every 10 s.
