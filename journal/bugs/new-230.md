# NEW-230: Locks cannot be confirmed while the only gateway that is up has started on a hung disk

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** After a power cut, `tidal confirm-locks` failed at such a gateway, and `tidal account trust` timed out. The turbines stay stopped. With a
healthy gateway beside it, the command did not try that one.

**Cause:** Since the fix of [NEW-229](new-229.md), a gateway must have read its disk or be trusted, and trust waits for the disk. That fix is kept,
since without it a locked turbine generated.

**Fix:** Once it has given up on its disk, the gateway answers 503, so the command goes to another. Trust no longer waits for a disk that
has hung for 5 s. If that disk wakes, the trust ends, and the gateway goes by what it reads.

**Test:** `UnreadLocks.AreConfirmedByAnEngineerWhoTrustsAGatewayWhoseDiskHangs`, `UnreadLocks.AreNotConfirmedByAnEngineerUntilTheGatewayIsTrusted`, and
`tests/bugs/promises/repro/locks_cannot_be_confirmed_at_a_gateway_that_starts_on_a_hung_disk.py`.

**Cost:** none
