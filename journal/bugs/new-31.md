# NEW-31: A gateway that starts with a wrong clock loses the energy of its downtime

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** The clock was days off at the start, and was corrected a minute later. That day's total stayed up
to 46% under the meter, or 76% with a new disk.

**Cause:** The end of the gap kept its wrong date. So its energy went to other days, and the other gateways'
spans did not fit into it.

**Fix:** When a step of the clock brings the last gap closer to what the cycles say, the gap's end moves with
it. So does the first reading on a new disk. The spans that were read in between are not passed on.

**Test:** `EnergyOnDisk.AnOutageKeepsItsEnergyOnceAClockThatWasWrongAtTheStartIsCorrected`, and the three
after it.

**Cost:** What was read while the clock was wrong, a minute at least, stays at the time that it showed. A restart
before the correction was left for [NEW-47](new-47.md).

**Attacked:** A clock that was corrected in two steps still lost up to 60% of the day, since each step was
judged alone. Their sum now counts: `EnergyOnDisk.AnOutageKeepsItsEnergyThoughTheClockIsCorrectedInTwoSteps`.
