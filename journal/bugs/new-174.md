# NEW-174: A host started no controller until its disk had finished a sync

**State:** fixed

**Found by:** a test of a boot with slow syncs.

**Showed:** With syncs that took 30 s, the controllers started after 30.2 s, which is longer than a spare waits.

**Cause:** The supervisor synced the controller's program before it asked for huge pages.

**Fix:** It writes out only that file's unwritten pages, of which there are none at a boot.

**Test:** `HugePagesDeathTest.AreAskedForWithoutASyncThatASlowDiskWouldHoldUp`, and
`tests/bugs/site/repro/slow_sync_delays_a_hosts_start.py`.

**Cost:** none
