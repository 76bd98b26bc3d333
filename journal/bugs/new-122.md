# NEW-122: `tidal upgrade` cannot tell whether an active host without a replica has come back, and exits with 0

**State:** open, tried

**Found by:** a tester of a fix

**Showed:** After the fix of [NEW-78](new-78.md), such a host that was dead stopped every upgrade before the gateways. One that did not
come back from its restart was called "back in service".

**Cause:** Only spares and replaced hosts are watched while they hold no replica.

**Fix:** The first is fixed: if its restart command fails, the upgrade says so and goes on. For the second, the upgrade now says that
nothing shows whether the host is back, and its last line claims the new build only for hosts that hold a replica. To know, every
idle host would have to send heartbeats.

**Test:** `AnUpgrade.GoesOnPastAnActiveHostWithNoReplicaThatCannotBeRestarted`, and
`tests/bugs/site/repro/upgrade_and_a_dead_idle_host.py`, as an expected failure.

**Cost:** none
