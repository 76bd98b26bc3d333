# PROMPT-5: A forced start that a gateway refuses is blamed on the replicas

**State:** fixed

**Found by:** an independent test of the command line and the console, as a lead.

**Showed:** A gateway of 3bddfc9d refuses `force-cold-start --without-gateway`, and every gateway refuses an operator. The command then waited 3 s, and said that the unit needs two replicas. For `confirm-locks --choose` it said that `keep` is unknown, or nothing if that gateway was not the first.

**Cause:** Both commands dropped the answers to their orders. This round's fixes added the two flags.

**Fix:** They show the refusal. If a gateway of an older build lacks a field, the message says so. The flags are not translated: the older `confirm_locks` would leave out gateways that the engineer has not named.

**Test:** `test_a_flag_that_an_older_gateway_lacks_is_named_as_the_cause` in `tests/cli/command_line_test.py`.

**Cost:** none
