# FRAMES-3: One slow host blanks the signals in the status

**State:** fixed

**Found by:** an independent test of late frames and failing disks, on real processes.

**Showed:** While one host's datagrams took 300 ms to the gateways, 71 to 106 of 300 reads had no signals, though two sound replicas reported them. That breaks R9.

**Cause:** `LatestSignals::observe` took a report that was over 20 cycles older for a sign that the cycles had gone back, and kept it. The status then left it out as too old.

**Fix:** It keeps the report that is nearest to the view's sample.

**Test:** `MonitoringOfSignals.KeepsTheSignalsWhenASlowReplicaSendsOldOnes`.

**Cost:** none
