# NEW-19: `if_revision` without a generation overwrites a limit after every disk was emptied

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** The steps of [NEW-15](new-15.md), with a power limit in place of the stop. A change with
`if_revision` 3 overwrote the limit that had since been saved as revision 1.

**Cause:** A unit whose disks are all empty takes itself for new, and a new unit trusts a bare number.

**Fix:** From format 11 a revision counts only with the unit's present generation. With none, the unit
takes its sender to have seen nothing.

**Test:** `RequestConditions.AUnitThatTakesItselfForNewTrustsNoRevisionWithoutItsGeneration`,
`OrdersToRun.WithARevisionButNoGenerationAreToldWhatToSend`.

**Cost:** Interface. A bare `if_revision` is a conflict for any value that has ever been set, and the
answer says to send `if_generation`. The console does so already.

**Attacked:** With real processes and every disk emptied, changes with a bare, a huge, a null-generation or an old-generation
revision were sent with and without a key, and alone or beside a stop. None overwrote the newer limit.
