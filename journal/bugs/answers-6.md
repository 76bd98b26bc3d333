# ANSWERS-6: `tidal restart --all` always expires on a slow link to the gateways

**State:** open, not reached

**Found by:** an independent test of the fixes to the gateway and its clients.

**Showed:** With 120 ms each way between hosts and gateways, one turbine had latched a stop, and another ran. 10 of 10 restarts of all were refused as expired, while a restart by name was saved. At 90 ms they worked. The refusal is true, but by T8 the documented command should bring the turbine back. The fix of [CONNECT-6](connect-6.md) caused it: the build before restarts it, even at 150 ms.

**Cause:** `OrderRoutes::post_order` in src/gateway/orders/routes.cpp holds the whole order for a round trip, until each running turbine has reported. The call's deadline stands still meanwhile, but the client's `expires_cycle` does not.

**Fix:** None yet.

**Test:** `tests/open_bugs/frames/restart_of_all_expires_on_a_slow_link.py`.
