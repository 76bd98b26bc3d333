# READINGS-8: A lock was confirmed at a PLC that had been found frozen

**State:** fixed

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** With `update_ms = 1000` for the power, a lock was confirmed while the PLC's program was frozen with the blades at 20°.

**Cause:** No fix of this round caused it: 3bddfc9d has it too, and the fix of [LISTED-6](listed-6.md) missed it. A reply to a write counted as a receipt, and a frozen program's server replies too.

**Fix:** A receipt needs two different scan counts, both read after the write.

**Test:** `ATurbineBehindAPlc.GivesNoReceiptWhileItsProgramIsFrozen`.

**Cost:** A lock is confirmed two polls later.
