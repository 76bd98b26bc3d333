# WITNESS-4: An order to run that was given up starts a turbine when its hold ends

**State:** fixed

**Found by:** an independent test of the gateways' orders and holds, on real processes.

**Showed:** The client closed after 10 cycles. The hold ended, and the order was taken after 81 to 85.

**Cause:** The gateway put the order off for up to 100 cycles, and chose its expiry only then. It had looked for the sender once, before that. The wait for an audit entry was not counted either.

**Fix:** [One deadline](../doubt-and-deadlines.md) is fixed on arrival, and becomes the unit's expiry. The sender is checked again as the order leaves.

**Test:** `ACallsDeadline.EndsAStartThatWaitsForAHold`, `ACallsDeadline.EndsAStartWhoseSenderLeavesDuringAHold`, `ACallsDeadline.CountsTheWaitForTheAuditTrail` and `ACallsDeadline.IsTheExpiryThatTheUnitGets`.

**Cost:** An order expires if no disk takes its audit entry within 45 cycles. So does a Modbus write that waits as long behind earlier writes to its turbine.
