# NEW-335: A restore puts back an export limit that was lifted in format 10, if the gateways have lost their disks

**State:** open, tried

**Found by:** review, and then shown on real processes.

**Showed:** A backup was taken under 600 kW, and the limit was lifted. Both gateways lost their disks. After `tidal restore --ledgers` the farm was
limited again, as its status showed.

**Cause:** In format 10, a unit whose share was lifted reports nothing of that order.

**Fix:** None is possible beyond [NEW-334](new-334.md). Let every disk be lost instead, and let the new units be given as many setpoints. They report
no share and the same revision, and may report the same generation, which in format 10 is only a cycle. The gateways' ledgers are empty in both
histories. In the second the limit must come back, or the farm exceeds it. So it comes back in both. Lift it again, or finish the upgrade.

**Test:** `tests/bugs/site/repro/restore_puts_back_a_lifted_export_limit_in_format_10.py`, as an expected failure.

**Cost:** None.
