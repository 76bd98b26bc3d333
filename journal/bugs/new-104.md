# NEW-104: The audit trail says `done` for the keyed repeat of an order that was refused

**State:** fixed

**Found by:** the promise check

**Showed:** An order to run a locked turbine and its repeat both got a 409. The repeat's entry said `done`.

**Cause:** Every replayed answer was audited alike.

**Fix:** A repeat is audited as `refused` or `partial` if the first attempt was, and its detail gives the answer.

**Test:** `IdempotencyKeys.TheRepeatOfARefusedOrderIsAuditedAsRefused`.

**Cost:** none

**Attacked:** A keyed order to run that was saved at one turbine and refused at a locked one was repeated through both gateways,
and all three entries said partial. An order of unknown outcome and its repeat were both audited as unknown.
