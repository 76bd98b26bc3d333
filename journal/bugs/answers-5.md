# ANSWERS-5: `tidal locks` and the console give a removed lock's reason with no caveat

**State:** fixed

**Found by:** an independent test of the fixes to the gateway and its clients.

**Showed:** The gateways were apart, and the first missed a moment's reports, in which a holder unlocked and locked again for divers. That gateway's answer had `may_be_outdated`. `tidal locks` exited with 0, and gave the removed lock's date and "oil change" as fact. By B10 a cut never costs a right answer. It showed in 3 of 3 runs, and not with the gateways in touch. No fix caused it: that of [CONNECT-13](connect-13.md) does not reach operators.

**Cause:** `LockTable::json` in src/gateway/locks/lock_table.cpp adds `may_be_outdated`, and nothing in src/apps/cli or console/src reads it. The console was not tried. `LockTable::describe`, which words refusals, leaves it out too.

**Fix:** The command line, the console's list of locks and the sentence of a refusal all say that the reason may be outdated.

**Test:** `test_a_locks_reason_is_marked_if_it_may_be_outdated` in `tests/cli/command_line_test.py`, and `ALocksReason.IsInDoubtAtAGatewayApartOnceTheLocksHaveChangedWithoutIt`.

**Cost:** none
