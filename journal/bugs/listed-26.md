# LISTED-26: Four safeguards are missing: random addresses, a sealed webhook secret, signed probes and Modbus logins

**State:** open, tried

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md), [NEW-122](new-122.md)). It has been reproduced, as far as its test goes.

**Showed:** Replicas' stacks and heaps are not randomized. By the record only, backups hold the webhook's secret in clear, idle hosts' answers are unsigned, and Modbus has no authentication. That weakens A9 and C11.

**Cause:** src/os/address_layout.cpp turns randomization off to save CPU. The others were never built.

**Fix:** Each replica has random addresses of its own again, and the code that shared them is deleted. Still to try: seal the secret in backups, and sign the answers of src/site/idle_hosts.hpp. Modbus has no login to add.

**Test:** None yet. The three that are left rest on the record. `Supervised.AReplicasAddressesAreAsRandomAsItsSupervisors` guards the addresses.

**Cost:** About a sixth more CPU for the replicas, as [measured](../scale.md) when the addresses were shared.
