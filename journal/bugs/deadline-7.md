# DEADLINE-7: A burst of Modbus curtailments loses its newest, lowest one

**State:** fixed

**Found by:** an independent test of the orders' deadline, on real processes.

**Showed:** Six falling limits for the farm were sent back to back. Three to five were saved, the rest got exception 4, and the farm kept a higher limit. 3bddfc9d saved all six.

**Cause:** A fix of this round caused it: that of [WITNESS-4](witness-4.md) counted the wait behind the connection's earlier writes against the 45 cycles.

**Fix:** As for [DEADLINE-6](deadline-6.md), the deadline stands still while a write awaits its turn, unless the gateway hangs. A master that closes still has its writes dropped.

**Test:** `ACallsDeadline.HoldsForAModbusWrite`.

**Cost:** None beside 3bddfc9d. As there, and as the manual says, a write that has waited a second for its turn gets exception 6. That takes about ten in a row.
