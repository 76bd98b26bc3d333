# RETEST-1: A stop with a limit applies twice under one id, and undoes a later run

**State:** fixed

**Found by:** an independent test of the fixes to revocations, on real processes.

**Showed:** One gateway of three may have lacked a revocation. It took a stop with a higher limit, under an id and an expiry, and answered `saved` with revision 2. An order to run was saved as revision 3. The same request at another gateway was then `saved` as revision 4, and stopped the turbine again, with no `may_repeat`. That breaks O2. The repeat must come before the expiry, and the first answer says to try another gateway.

**Cause:** The fix of [MENDED-6](mended-6.md) caused it, and 3bddfc9d answers the repeat with revision 2. `restraining_part` in src/gateway/orders/restraint.cpp keeps the client's id but sends a bare stop, so the unit takes the whole order for another request. Every gateway must send one body under one id.

**Fix:** A stop that has an id is sent whole, as 3bddfc9d sent it.

**Test:** `AThirdGateway.SendsAStopThatHasAnIdAsAnyOtherWould`.

**Cost:** At such a gateway a revoked token can raise the limit of a turbine that it stops. That is part of [TRACED-4](traced-4.md).
