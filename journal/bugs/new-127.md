# NEW-127: The console's restart is refused at the second gateway if the turbine was ever stopped

**State:** fixed

**Found by:** a tester of a fix

**Showed:** The console's gateway hung. The other refused the copy of a restart with `stopped_since`.

**Cause:** A copy lifts only the stops that it names, and the console named none.

**Fix:** A copy of a restart has the `known_stops` that the console last fetched with the cycles.

**Test:** "names an operator's earlier stop in the copy of a restart" in console/test/faults.test.ts.

**Cost:** They are up to 3 s old, so a copy is still refused for that long after an operator's stop.

**Attacked:** Only the bug's own script was run, once, and passed. No new attack was tried.
