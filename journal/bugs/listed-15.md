# LISTED-15: Synchronized clocks may be further apart than a slot

**State:** open, not reached

**Found by:** a review of the project's own record ([clock-margin](../clock-margin.md), [time](../time.md), [NEW-272](new-272.md)). It rests on that record, and has not been reproduced since.

**Showed:** Replicas may be 8 ms apart, with slots of 1 ms. After a partial power cut, units stay an hour apart, and one that is under 100 cycles behind starts an order early. That breaks P5 and O4.

**Cause:** src/core/clock/array_clock.cpp allows for an unseen correction of 2 ms, and nothing brings units' times together.

**Fix:** None yet. To try: narrow that allowance, and give a common start only to units on one time.

**Test:** None yet. The skew after a clock's step is no evidence, since any design has it for a moment, and the rest needs a site with two plants.

**Cost:** none
