# PRESS-2: A host that catches up fills a station's link, and latches all its turbines

**State:** fixed

**Found by:** a test with links of a limited rate, on real processes of 2826b930.

**Showed:** A station of 50 turbines used 23% of 100 Mbit/s. One host's cable was out for 2 s. When it came back, all 50 latched. On an unlimited link the station peaked at 310 Mbit/s, 13 times its usual rate.

**Cause:** The backlog's quota is for each turbine, and all turbines spend it at once. Samples for the sound hosts queue behind that.

**Fix:** In a larger group, backlogs follow all samples, and share one budget for each link. A group of one has a budget for its backlogs, and the turbines of a station take turns. See [one frame](../one-frame.md).

**Test:** `AStationsLink.CarriesGroupsOfOneWhileAHostCatchesUp` and `AStationsLink.ThatIsAQuarterUsedCostsNoCycleWhenAHostCatchesUp`.

**Cost:** none
