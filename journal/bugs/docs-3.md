# DOCS-3: The console confirms an export limit with one ramp, and another is used

**State:** fixed

**Found by:** the audit.

**Showed:** Someone set a slow ramp while the dialog was open. The operator confirmed 3 MW/min, got
0.01, and overwrote the other order without a word.

**Cause:** A ramp that had not been edited was left out, and the order had no condition.

**Fix:** The console always sends the ramp, for Lift too. The status names its `order`, the console
sends that as `if_order`, and a gateway that has another answers 409.

**Test:** "sends the ramp that it showed, and replaces no order that it did not show" in
`console/test/export.test.ts`; `ExportRoutesTest.RefusesAnOrderThatNamesAnotherThanTheNewest`.

**Cost:** Two optional fields. The condition is checked by one gateway, so of two orders given at
two gateways in the same moment, the newer wins.

**Attacked:** Two orders that named the same `order` came to one gateway at once. Both were taken, since the
first was still waiting for its audit entry. The second now gets 409:
`ExportRoutesTest.TakesOnlyOneOfTwoOrdersThatNameTheSameOne`.
