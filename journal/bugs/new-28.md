# NEW-28: A restore after a total loss displaces an export limit that was set since

**State:** fixed

**Found by:** the promise check.

**Showed:** Every disk was lost, and an operator set a limit. After `tidal restore --ledgers` the gateways
showed the limit as `unknown`, and granted no allowances. The shares stayed, so the farm kept under the limit.
But a restore is to undo nothing that the gateways know.

**Cause:** `ExportRoutes::apply_order` ranks orders by their ordinals, which follow the cycle. Cycles began
again with the loss, so the backup's order outranks the newer one.

**Fix:** A restore leaves the backup's orders out, and says so, if the gateway's ledger or the units have an
order that the backup lacks.

**Test:** `Accounts.ARestoreBringsBackAnExportLimitOnlyIfNoneWasSetSince`.

**Cost:** If two backups from either side of a total loss are restored, the limit of the first stays, even if
it is the older. The command asks just before it sends the orders, so it misses one that is given in that
instant, or that neither its gateway nor any unit has seen yet.

**Attacked:** On a real site that had lost every disk, a backup was restored twice, with and without a limit set since, and the
gateways were restarted; the right limit held each time. A gateway that came back afterwards with its ledger from before the loss
showed unknown until the limit was set again, as the manual says.
