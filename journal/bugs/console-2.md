# CONSOLE-2: The restart dialog hid an earlier cause, and released that stop

**State:** fixed

**Found by:** an independent test of the console.

**Showed:** After the plant lost its disk, the dialog for twelve `unproven` turbines did not say that one had tripped before, and that one generated.

**Cause:** The live frame had no `earlier_cause`, and the console named no cause in its restart.

**Fix:** The frame has it, and the dialog lists those turbines with their causes. A restart of several turbines names the cause that was shown for each, so a gateway that knows of another skips it.

**Test:** `console/test/faults.test.ts`, "names the earlier cause of an unproven stop before it restarts that". `ALatch.ThatCameBackAsUnprovenHasItsCauseInTheConsolesFrame` guards the gateway's side.

**Cost:** none
