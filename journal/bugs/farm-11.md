# FARM-11: A stop that latched during a power cut is dated an hour early, and not paged

**State:** fixed

**Found by:** the audit.

**Showed:** After the restart, the alarm was dated 3,599 s before the stop, and so before the
webhook was set.

**Cause:** Its date was counted back in cycles, across their leap.

**Fix:** Only a stop of the last 5 s is dated from its cycle. An older one is dated when it is
noticed. Paging no longer depends on the date, since [FARM-10](farm-10.md).

**Test:** `TheWebhook.SendsAStopFromBeforeTheCyclesLeaptAndDoesNotDateItByThem`.

**Cost:** The alarm for a stop that no gateway saw begin has the time when one first saw it.

**Attacked:** With three gateways down through the leap, the only one to return had a clock 400 days behind,
and the turbine was restarted before a second came. The stop was paged once.
