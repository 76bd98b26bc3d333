# NEW-27: A stop that the command line issues again sets its other values without their condition

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** A stop with a power limit and `if_revision` expired. The client sent it again under a
new id, with the limit and without the condition, so it could overwrite somebody's newer value.

**Cause:** The new order was made from the change alone.

**Fix:** It keeps each turbine's revision and generation.

**Test:** `AClient.KeepsTheConditionOnTheValuesOfAStopThatItIssuesAgain`.

**Cost:** none

**Attacked:** With real processes, the command line sent a stop with a limit and an outdated revision while the gateways were cut
from the hosts for 0.3 to 1.2 s. Each time only the stop was saved, and the newer limit stayed.
