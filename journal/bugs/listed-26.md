# LISTED-26: Four safeguards are missing: random addresses, a sealed webhook secret, signed probes and Modbus logins

**State:** open, not reached

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md), [NEW-122](new-122.md)). It has been reproduced, as far as its test goes.

**Showed:** Replicas' stacks and heaps are not randomized. By the record only, backups hold the webhook's secret in clear, idle hosts' answers are unsigned, and Modbus has no authentication. That weakens A9 and C11.

**Cause:** src/os/address_layout.cpp turns randomization off to save CPU. The others were never built.

**Fix:** None yet. To try: turn it on, seal the secret, and sign the answers of src/site/idle_hosts.hpp.

**Test:** `tests/open_bugs/cluster/replicas_stacks_are_not_randomized.py`, for the stacks.

**Cost:** none
