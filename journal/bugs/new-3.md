# NEW-3: A deputy runs a turbine that has lost its stop with its disk

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** The plant came back with an empty disk while a stop was latched. A deputy's command arrived before any majority's, and was obeyed for a cycle. An overloaded run of seed 232 found it, once the campaign gave the plant bad disks.

**Cause:** Only a majority's command gave the unit's copy of the stop back. The actuator ignored the copy in a solo command.

**Fix:** The actuator refuses a solo command that carries a latched stop.

**Test:** `DeputyTest.IsNotObeyedIfItsUnitHoldsAStopThatTheTurbineHasLost`, with a planted bug.

**Cost:** none

**Attacked:** With real processes at horizon 3, the plant lost its disk six times under a latched stop, and came back cut from two
hosts while the hosts lost 30% of their frames. No command was accepted and the stop was back each time; the records did not show
whether a deputy's command was ever the first to arrive.
