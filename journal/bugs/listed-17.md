# LISTED-17: A library is blanked every nine hours, even at full load

**State:** open, tried

**Found by:** a review of the project's own record ([law-host](../law-host.md), [sample-log](../sample-log.md)). It has been reproduced, as far as its test goes.

**Showed:** Its state starts anew in service. A law with hidden state is found only at a rejoin. That breaks D1 and P14.

**Cause:** The time in record 2 is a float, which loses its resolution, so src/core/law/library_law.hpp starts it again.

**Fix:** None. We tried never to blank a library that generates. But record 2 then resolves less than a cycle after 36 hours, as in a river, and a library that takes its step from it would divide by zero. That is worse, so we undid it. Still to try: blank it only at low load.

**Test:** `ALongRun.DISABLED_CostsALibraryNoneOfItsStateWhileTheTurbineGenerates`. Hidden state has no case.

**Cost:** none
