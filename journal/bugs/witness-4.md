# WITNESS-4: An order to run that was given up starts a turbine when its hold ends

**State:** fixed

**Found by:** an independent test of the gateways' orders and holds, on real processes.

**Showed:** The client closed after 10 cycles. The hold ended, and the order was taken after 81 to 85.

**Cause:** The gateway put the order off for up to 100 cycles, and chose its expiry only then. It had looked for the sender once, before that.

**Fix:** [One deadline](../doubt-and-deadlines.md) is fixed on arrival, and becomes the unit's expiry. The sender is checked again each time that the order leaves: at first resends were missed ([DEADLINE-5](deadline-5.md)). At first the waits for an audit entry and behind Modbus writes counted too. That refused sound orders ([DEADLINE-6](deadline-6.md), [DEADLINE-7](deadline-7.md)), so only a hang or a closed connection ends an order there.

**Test:** `ACallsDeadline.EndsAStartThatWaitsForAHold`, `ACallsDeadline.EndsAStartWhoseSenderLeavesDuringAHold`, `ACallsDeadline.CountsAHangDuringTheWaitForTheAuditTrail` and `ACallsDeadline.IsTheExpiryThatTheUnitGets`.

**Cost:** An order to run is refused if its hold lasts more than 45 cycles.
