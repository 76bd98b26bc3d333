# DOCS-4: One blocked unit keeps `tidal up` from letting clients in

**State:** fixed

**Found by:** the audit.

**Showed:** There was no `access.json`, so no command worked, not even a stop or the one that frees
the unit.

**Cause:** It waited without limit for every turbine.

**Fix:** After 10 s it stops waiting for blocked units, and after a minute for anything. It says how
many turbines are not under control.

**Test:** `Up.LetsClientsInThoughOneUnitIsBlocked`.

**Cost:** None.

**Attacked:** The real tidal up was started with a locked and a latched turbine, with one unit blocked, and with every replica's
disk lost. Clients were let in within 12 s each time, and the printed command freed a unit.
