# ORDERS-7: A cut-off gateway says that no turbine is locked

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway without the control network answered `GET /locks` with 200 and no locks, and
`tidal locks` exited with 0.

**Cause:** The route never asked whether the view was current.

**Fix:** A gateway that hears no turbine answers 503, so a client asks the next. Otherwise `unknown`
names the turbines that it cannot vouch for, and `tidal locks` prints those and exits with 1. The
console says "Not known".

**Test:** `MaintenanceLocks.AreNotSaidToBeNoneWhereTheGatewayCannotTell`.

**Cost:** A new field, and a new exit status.

**Attacked:** A gateway that heard only one replica of a locked turbine, with an empty disk. It
named the turbine in `unknown`.
