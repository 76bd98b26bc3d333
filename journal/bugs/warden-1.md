# WARDEN-1: `restart --unproven --without-gateway 0` ends as `unknown` beside a gateway of the last release

**State:** fixed

**Found by:** an independent test of recent fixes to the gateways and clients.

**Showed:** Gateway 0 ran 3bddfc9d, so `tidal restart --unproven --without-gateway 0` was needed, as docs/operations.md says. It restarted the `unproven` turbines. But of each other turbine it said "unknown: no safe stop with that cause is latched", added that the request "may have been applied", and exited with 1. Every repeat does the same, so a script never sees success. By P15 those turbines are skipped, and by T4 exit 1 is a failure or an unknown outcome. It showed in 3 runs of 3, and not with gateway 1 as the old one. The flag is new with the fix of [LISTED-2](listed-2.md), so the build before the fixes cannot run this.

**Cause:** The old gateway answers the new field with 400, and the order goes on to the next as a retry. `result_in` in src/client/submit.cpp then turns that gateway's refusals into `unknown`, since it was not the only attempt, although `may_have_acted` in `issue` shows that the first did nothing.

**Fix:** An attempt that was rejected with 400, 401 or 403, or never connected, does not count as an attempt. So the next gateway is told that its copy is the first, and its refusals stand.

**Test:** `test_a_refusal_stands_after_a_gateway_that_has_rejected_the_order` in `tests/cli/command_line_test.py`.

**Cost:** none
