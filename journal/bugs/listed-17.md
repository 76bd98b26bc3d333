# LISTED-17: A library is blanked every nine hours, even at full load

**State:** open, tried

**Found by:** a review of the project's own record ([law-host](../law-host.md), [sample-log](../sample-log.md)). It has been reproduced, as far as its test goes.

**Showed:** Its state starts anew in service. A law with hidden state is found only at a rejoin. That breaks D1 and P14.

**Cause:** The time in record 2 is a float, which loses its resolution, so src/core/law/library_law.hpp starts it again.

**Fix:** From format 13 a library is blanked only while its turbine does not generate. What is open is that a law with hidden state is found only at a rejoin.

**Test:** None yet. Hidden state has no case. `ALongRun.CostsALibraryNoneOfItsStateWhileTheTurbineGenerates` guards the rest.

**Cost:** Record 2 resolves 4 ms after nine hours of unbroken generation, and less than a cycle after 36. Every tide turns sooner, but a river does not.
