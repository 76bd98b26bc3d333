# NEW-149: After older unit disks, a gateway that missed the newest export order raises the farm to a replaced limit

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** The farm made 2.99 MW, shown as in force, while the gateway that was away had an order of 0.5 MW.

**Cause:** The fix of [NEW-135](new-135.md) wrote a gateway's newest order again without asking whether it had every order.

**Fix:** It does so only while it is in touch with every other gateway, and has caught up with them since it was last apart.

**Test:** `ExportLimitAfterOlderDisks.IsUnknownWhileAGatewayThatMayHaveANewerOrderIsAway`, and
`tests/bugs/promises/repro/old_ledger_raises_the_export_limit_after_old_unit_disks.py`.

**Cost:** While a gateway is away, the lower limit holds and the status is `unknown`, as before NEW-135.
