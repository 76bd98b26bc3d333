# NEW-47: A gateway's downtime loses its energy, if the gateway starts with a wrong clock and restarts before that is corrected

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** The only gateway was down for 8 s, started with its clock two days ahead, and was restarted with
the clock right. The day showed 0.34 of the meter's 0.97 kWh. This is what is left of [NEW-31](new-31.md).

**Cause:** The end of a gap is moved only by a step of the clock that the same process sees. So the energy
stays spread over the days that the wrong clock made of the gap.

**Fix:** A gap is saved with its cycles. When one disagrees with its cycles, the log looks for an earlier one that
disagrees by as much the other way, and moves every end of a gap between the two
(`src/gateway/energy/wrong_clock.hpp`). That also mends a clock that went wrong just before the downtime.

**Test:** `EnergyOnDisk.AnOutageKeepsItsEnergyThoughTheGatewayRestartsBeforeItsClockIsCorrected` and the one after
it. The two after those hold what must not be moved.

**Cost:** What was read while the clock was wrong still stays at the time that it showed. So does the downtime,
where the log cannot tell which clock was right: if the wrong one was kept for over a day, or for over ten minutes
and longer than the log was old, or if restarts of the site explain the error as well. Downtime that a clock made
longer than a year is not saved, so only the process that read it can bring it back.

**Attacked:** With real processes, the downtime kept its energy after a start with the clock two days behind, two hours off either
way, twenty years behind, and twice two days ahead. It was lost after a start 400 days ahead, as the cost says, and after two
starts with different wrong clocks (two days ahead, then five ahead or two behind), which the cost does not say; one run each.
