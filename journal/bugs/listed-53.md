# LISTED-53: Four sightings in real-time tests, of which a slow sync explains one

**State:** open, tried

**Found by:** a review of the project's own record.

**Showed:** A console's order was once not applied after a gateway's SIGKILL. `console.locks` once missed a refusal. `old_disks_test.py` once lacked a replica in all units. Restarted gateways took 10 to 20 s for a call in four audits.

**Cause:** For the first, the test is right. With one gateway killed and the other's sync held up for 0.5 s, an order with the console's lifetime was refused in 3 runs of 3, and saved in both runs without the stall. That is [LISTED-45](listed-45.md). The other three have only likely causes: [a stale revision](../flaky-tests.md) and [a bound port](../format-12-review.md), both since mended, and [slow syncs](../promise-check-runs.md).

**Fix:** For the first, the console now gives such an order again ([LISTED-45](listed-45.md)), and its test is unchanged. The case sends a single copy by itself, which still expires. The other three were not tried again.

**Test:** `tests/open_bugs/clients/slow_sync_expires_an_order_at_the_last_gateway.py`.

**Cost:** none
