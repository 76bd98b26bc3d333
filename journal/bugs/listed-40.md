# LISTED-40: Libraries that hang together cost their neighbours one or two cycles

**State:** open, not reached

**Found by:** a review of the project's own record ([libraries-in-service](../libraries-in-service.md)). It rests on that record, and has not been reproduced since.

**Showed:** That showed in four runs of eight. By D4 and P20 a library stops only its own turbines.

**Cause:** Most calls have no timer (src/law/hang_alert.hpp).

**Fix:** None yet. To try: time every call, with which no cycle was missed.

**Test:** None yet. One or two cycles can be told from noise only on a quiet machine.

**Cost:** none
