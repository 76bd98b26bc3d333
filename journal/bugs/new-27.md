# NEW-27: A stop that the command line issues again sets its other values without their condition

**State:** fixed

**Showed:** A stop with a power limit and `if_revision` expired. The client sent it again under a
new id, with the limit and without the condition, so it could overwrite somebody's newer value.

**Cause:** The new order was made from the change alone.

**Fix:** It keeps each turbine's revision and generation.

**Test:** `AClient.KeepsTheConditionOnTheValuesOfAStopThatItIssuesAgain`.

**Cost:** none
