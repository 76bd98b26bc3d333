# CONSOLE-1: A grouped alarm calls running turbines stopped, and shelving it silences their new stops

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** After a power cut and a restart of all but a locked turbine, "11 turbines: safe stop (unproven)" stayed active while nine generated. Once it was shelved, a new stop of another cause at one of them arrived already shelved. By A1 and A3 a new stop raises an alarm of its own.

**Cause:** The gateway described and shelved every member of a group, cleared or not. And a turbine's stops shared one shelving, whatever their causes.

**Fix:** While a group is active, its message names only the members at which it stands, and counts the rest. A shelving applies to those members alone. A shelved safe stop then covered later stops of its turbine only if they had its cause, and since [PANEL-1](panel-1.md) covers none.

**Test:** `AFloodOfStops.NamesAndShelvesOnlyTheTurbinesThatAreStillStopped` and `AlarmTable.AShelvedStopCoversNoLaterStopWhateverItsCause`.

**Cost:** The fix caused [MENDED-11](mended-11.md) and [MENDED-14](mended-14.md).
