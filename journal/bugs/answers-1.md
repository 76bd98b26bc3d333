# ANSWERS-1: `tidal logout` says that a session has ended, and it still gives orders

**State:** fixed

**Found by:** an independent test of the fixes to the gateway and its clients.

**Showed:** With the first gateway cut off, an operator logged in and out. The logout exited with 0: "The session had ended already." Once the network was back, both gateways took a run under that session. It lasts 12 hours, and the logout cannot be repeated, as its file is deleted. By T4 exit 0 is success. It showed in 2 of 2 runs, and not with the second gateway cut off. The fix of [CLIENTS-2](clients-2.md) caused it: the build before ends the session.

**Cause:** `open_session` in src/client/login.cpp may keep a session that only a later gateway knows. `log_out` in src/apps/cli/accounts.cpp asks only the first, and takes its 401 for the session's end.

**Fix:** After a 401 the logout goes to each gateway. It says that the session had ended only if all say so.

**Test:** `test_a_login_that_one_gateway_keeps_to_itself_is_made_where_the_turbines_are_heard` in `tests/cli/command_line_test.py`.

**Cost:** With a gateway away, the logout of an expired session exits with 1.
