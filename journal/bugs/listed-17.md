# LISTED-17: A library is blanked every nine hours, even at full load

**State:** open, not reached

**Found by:** a review of the project's own record ([law-host](../law-host.md), [sample-log](../sample-log.md)). It has been reproduced, as far as its test goes.

**Showed:** Its state starts anew in service. A law with hidden state is found only at a rejoin. That breaks D1 and P14.

**Cause:** The time in record 2 is a float, which loses its resolution, so src/core/law/library_law.hpp starts it again.

**Fix:** None yet. To try: blank a library only while its turbine is at rest.

**Test:** `ALongRun.DISABLED_CostsALibraryNoneOfItsStateWhileTheTurbineGenerates`. Hidden state has no case.

**Cost:** none
