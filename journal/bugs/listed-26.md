# LISTED-26: Four safeguards are missing: random addresses, a sealed webhook secret, signed probes and Modbus logins

**State:** open, tried

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md), [NEW-122](new-122.md)). It has been reproduced, as far as its test goes.

**Showed:** Replicas' stacks and heaps are not randomized. By the record only, backups hold the webhook's secret in clear, idle hosts' answers are unsigned, and Modbus has no authentication. That weakens A9 and C11.

**Cause:** src/os/address_layout.cpp turns randomization off to save CPU. The others were never built.

**Fix:** Each replica has random addresses of its own again, and the code that shared them is deleted.

From format 13 on, a backup has the webhook's secret sealed with the site token. In format 12 it stays in clear, since 3bddfc9d's `tidal` must restore it after a rollback. With another token, the restore leaves the webhook unsigned, says so, and exits with 1.

Every active host shares a key with each gateway, with which it signs its answers while it is idle, and each answer has a new nonce. The keys come with the next keyrings that are written, as in a rotation. Until then a gateway takes unsigned answers, as before.

What remains: Modbus has no login. That breaks no promise, since C1 is about HTTP and C11 about frames, and writes are off unless the config allows them. Modbus TCP has no field for a credential. Only a new capability would end it: Modbus over TLS, with certificates for clients.

**Test:** `tests/open_bugs/clients/modbus_takes_a_stop_from_anyone.py` shows what remains. `Supervised.AReplicasAddressesAreAsRandomAsItsSupervisors`, `SiteWithAnIdleHost.AnAnswerWithoutItsKeyDoesNotShowThatItRuns` and the trial `a_backup_brings_back_energy_and_the_webhooks_secret_without_showing_it` guard the rest.

**Cost:** [Measured](../cost-of-the-fixes.md) with 300 turbines under the shipped law, the controllers took 7.5 cores with random addresses and 7.0 without ([TOLL-1](toll-1.md)). An idle host shows as lost while a gateway has its first keyring of this release, and the host has not.
