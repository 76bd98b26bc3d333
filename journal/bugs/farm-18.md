# FARM-18: One gateway's wrong clock destroys the other's energy totals

**State:** fixed

**Found by:** the audit.

**Showed:** The gateway whose clock was right ended 36 to 40% under the meters.

**Cause:** A step of the clock was booked as metered time, and that longer row counted as the better one.

**Fix:** The exchange of readings in [FARM-15](farm-15.md). What a gateway has read itself is never replaced.
A span fills a gap only if its cycles lie in the gap, or the gap's energy stays the same. A row that is longer
than its period is not taken.

**Test:** `EnergyOnDisk.AnotherGatewaysWrongClockChangesNothingThatWasRead`,
`EnergyOfTwoGateways.AlwaysSumsToTheMeter`.

**Cost:** None.

**Attacked:** One of three gateways started with its clock minutes or days off. If the cycles had also gone
back, the others ended up to 6% over. They no longer take a step of its clock for time before their first
reading, and were within 0.5% in 360 drawn cases. See [NEW-31](new-31.md).
