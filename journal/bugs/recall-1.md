# RECALL-1: A restart of the service forgets every stuck signal but the first

**State:** fixed

**Found by:** a reading of the fix of [ROTOR-4](rotor-4.md), and then a trial against a mock PLC.

**Showed:** Two signals of one's own froze, and the turbine stopped for the first. The service was restarted, and that sensor was mended. With the second still frozen, `tidal restart` released the brake, and the blades turned. That breaks R3.

**Cause:** All that outlived the service was the latch, which holds one reason. A parked turbine gives no new evidence against a signal that moves with the speed.

**Fix:** The plant keeps each turbine's stuck inputs, with their values, in a file of its data folder (`StuckFile`). After a restart with a latched stop, an input that still has that value is still stuck. The store did not change, and the last release ignores the file.

**Test:** `Monitor.RecallsAStuckSignalThatTheLatchDoesNotName` and `AStuckFile.KeepsEachInputByItsNameUntilItMoves`.

**Cost:** One synced write, off the cycle's thread and within 200 ms, when an input sticks or moves again.
