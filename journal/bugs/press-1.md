# PRESS-1: On a link that is half used, 25 lost datagrams latch every turbine

**State:** fixed

**Found by:** a test with links of a limited rate, on real processes of 2826b930.

**Showed:** A station of 50 turbines sent 23 Mbit/s on a link of 40, behind a queue of 20 ms. One host lost about 30 ms of datagrams. All 50 latched, with three sound hosts, and the link was still full 39 s later. It also showed at 45 and 50 Mbit/s, and not at 60.

**Cause:** One gap from any replica makes a turbine send every frame twice, to all three, for 30 s (core/actuator/sample_log.cpp). That took 47 Mbit/s, and the link's own drops renew the 30 s.

**Fix:** An outage no longer counts as loss, since copies would have been lost with it. And a link that shows a queue sends no copies, in a group of any size. See [one frame](../one-frame.md).

**Test:** `AStationsLink.CarriesGroupsOfOneThroughABriefLoss`, `AStationsLink.ThatIsHalfUsedCostsNoCycleWhenOneHostBrieflyLosesItsDatagrams` and `AStationsLink.ThatIsHalfUsedTakesARestartAfterAnOutage`.

**Cost:** none
