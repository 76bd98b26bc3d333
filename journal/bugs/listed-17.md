# LISTED-17: A library is blanked every nine hours, even at full load

**State:** fixed

**Found by:** a review of the project's own record ([law-host](../law-host.md), [sample-log](../sample-log.md)). It has been reproduced, as far as its test goes.

**Showed:** Its state starts anew in service. A law with hidden state is found only at a rejoin. That breaks D1 and P14.

**Cause:** The time in record 2 is a float, which loses its resolution, so src/core/law/library_law.hpp starts it again.

**Fix:** A library is erased only during a stop. Shortly before record 2 could no longer tell one cycle from the next, which is after 36 hours at 10 ms, its turbine is stopped in order and started again. So it is after nine hours if its state or heap is nearly full ([a library's stop](../a-librarys-stop.md)).

**Test:** `ALongRun.CostsALibraryNoneOfItsStateWhileTheTurbineGenerates`, `ALongRun.ParksTheTurbineOnceBeforeALibraryWouldSeeOneTimeTwice` and `ALongRun.ParksTheTurbineOfALibraryThatWouldRunOutOfRoomAndStartsItAgain`.

**Cost:** A turbine in a river stops for about half a minute in 36 hours. Between 9 and 36 hours, record 2 has steps of 4 to 8 ms.
