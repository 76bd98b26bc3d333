# OFFICE-5: `tidal logout` ends the session only at a gateway that is cut off

**State:** fixed

**Found by:** an independent test of the clients and the operator's tools.

**Showed:** An operator's session was saved at both gateways. Gateway 0 then lost the control network, while the command line still reached both. `tidal logout`, whose help says "at every gateway", exited with 0: "In force, but on only one gateway's disk." The session then started a stopped turbine at the sound gateway. It ends there only once gateway 0 is back. docs/security.md says to revoke at the other gateway too, but a logout takes no `--gateway`, and its file is deleted. By T4 exit 0 is success, and C3 excepts only the gateway that is cut off. It showed in 3 runs of 3, and not with gateway 1 cut off. No fix caused it: 3bddfc9d does the same, and that of [ANSWERS-1](answers-1.md) goes on only after a 401.

**Cause:** `close_session` in src/client/login.cpp returns the first gateway's answer, even `one_copy`, and does not prefer a gateway that hears the turbines.

**Fix:** The command line, the console and the bridge ask every gateway unless the first has saved the session's end.

**Test:** The trial `a_logout_ends_the_session_at_gateways_that_are_apart`.

**Cost:** While the gateways are apart, a logout leaves a refusal in the trail, and waits for one that hangs.
