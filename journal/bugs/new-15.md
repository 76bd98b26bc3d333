# NEW-15: `if_revision` without a generation undoes a stop after every disk was emptied

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** An operator saw revision 3. All three replicas and the plant lost their disks, and a stop
was saved as revision 1. An order to run with `if_revision` 3 undid it. With `if_generation` it is
refused. This is what is left of [KNOWN-2](known-2.md).

**Cause:** A unit whose disks are all empty takes itself for new, and a new unit trusts a bare number,
even one above its newest revision.

**Fix:** That of [NEW-19](new-19.md), which replaced a rule in the gateway for stops alone.

**Test:** `RequestConditions.AUnitThatTakesItselfForNewTrustsNoRevisionWithoutItsGeneration`.

**Cost:** That of NEW-19.

**Attacked:** With one more power cut after the loss, the stop was undone even with `if_generation`: [NEW-37](new-37.md).
