# NEW-28: A restore after a total loss displaces an export limit that was set since

**State:** open, not reached

**Showed:** Every disk was lost, and an operator set a limit. After `tidal restore --ledgers` the gateways
showed the limit as `unknown`, and granted no allowances. The shares stayed, so the farm kept under the limit.
But a restore is to undo nothing that the gateways know.

**Cause:** `ExportRoutes::apply_order` ranks orders by their ordinals, which follow the cycle. Cycles began
again with the loss, so the backup's order outranks the newer one.

**Fix:** None yet. A restore should leave the backup's orders out if the gateways have one that the backup lacks.

**Test:** `tests/bugs/promises/repro/restore_displaces_a_newer_export_limit.sh`.

**Cost:** none
