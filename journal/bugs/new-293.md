# NEW-293: In format 10 a gateway that has missed a higher export order lowers the shares again, until the limit is set anew

**State:** open, not reached

**Found by:** the promise check.

**Showed:** 400 kW was ordered. The gateways' link was cut for 3 s, and 800 kW was saved through one. 15 s after the link was back, every share was the old
one, and the limit was `unknown`. That breaks X3 and X4, on the low side. In format 11 the newer order holds.

**Cause:** A share in format 10 has no ordinal ([FARM-2](farm-2.md)). So any gateway may lower it to its own order's, and it is raised only once.

**Fix:** None. The gateway with the newer order cannot tell this from a still newer, lower order that it lacks. Writing an order again on the ledger's
word alone has raised a farm to a replaced limit before ([NEW-149](new-149.md)), which is worse. Set the limit again, or finish the upgrade.

**Test:** `tests/bugs/promises/repro/older_export_order_displaces_shares_in_format_10.py`, as an expected failure.

**Cost:** None.
