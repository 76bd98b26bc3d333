# WITNESS-12: A gateway that awaits a dead gateway's copy witnesses no order

**State:** fixed

**Found by:** seed 1569 of the simulator, before format 14 was released.

**Showed:** One gateway was dead, and the other had an empty disk. A held unit took a limit and two locks, which were answered `unknown`. Its disks then went back, and it was
released without them, though the living gateway had seen them on two disks for seconds. That breaks P3 and P8.

**Cause:** An empty gateway withholds its vouch until it has [the others' entries](../witness-handover.md). But a gateway recorded nothing of a unit that awaited its vouch, unless it had objected.

**Fix:** It records the unit's values while it awaits a copy, and from the copy until its vouch, as it does during a forgotten objection.

**Test:** `AwaitingACopy.AGatewayWitnessesTheOrdersOfTheHold`, and the seed in `ASeedThatOnceFailed`.

**Cost:** If the power fails again during that wait, and the copy then proves older than the unit's disks, the gateway may object to a sound unit. An engineer must then confirm it. That is reasoned, and was not seen.
