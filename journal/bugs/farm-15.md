# FARM-15: After a power cut, energy is counted twice if one gateway returns later

**State:** fixed

**Found by:** the audit.

**Showed:** The gateway that had been right ended 31% over the meters, for good. With a new disk it was 39%.

**Cause:** Gateways copied each other's rows, and those held the energy of gaps, spread evenly as a guess.

**Fix:** Gateways exchange spans, each of two meter readings. A gap is kept as its two readings, and is spread
only when a report is made. Another gateway's span can only split a gap, so the sum stays the meter's. Rows
are copied only for availability and losses.

**Test:** `EnergyOnDisk.AGuessOfAGatewayThatReturnedLateIsNeverCopied`,
`ANewDiskTakesNoGuessForTimeThatItSawItself`, and `EnergyOfTwoGateways.AlwaysSumsToTheMeter`, which draws
outages and wrong clocks and demands the exact sum.

**Cost:** `energy.db` is about twice as large. This build and the one before do not fill each other's gaps,
and after a rollback the older one does not show the energy of recent gaps. Days older than 31 are still
copied whole, so a gateway that was down for longer than that can be off by what both missed.

**Attacked:** Three logs were run through 840 drawn cases, with outages, cut links, new disks, clocks up to 5
s off, and power cuts in which the meter went back and the cycles leapt or went back. Every total was within
0.4% of the meter. A clock that is wrong at the start broke it: [NEW-31](new-31.md).
