# MOVES-7: A drain takes another zone's spare, though its own zone's holds nothing

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** After a drain, an undrain and the next drain within two seconds, a host's replicas went to a foreign zone. That zone's loss stopped two turbines. By P12 no unit gets two replicas in one zone.

**Cause:** The right spare stays bound to the last host until its candidates lapse, and the next waits only 400 ms (src/core/unit/spare_monitor.cpp).

**Fix:** A spare whose zone suits a drained host worse than another's waits 2.4 s longer, which outlasts the other's old candidates.

**Test:** `Evacuation.WaitsForTheSpareOfItsZoneToEndTheLastOne`.

**Cost:** If the right spare is dead or in use, an evacuation begins 2.4 s later.
