# FRAMES-3: One slow host blanks the signals in the status

**State:** open, not reached

**Found by:** an independent test of late frames and failing disks, on real processes.

**Showed:** While one host's datagrams took 300 ms to the gateways, 71 to 106 of 300 reads had no signals, though two sound replicas reported them. That breaks R9.

**Cause:** `LatestSignals::observe` takes a report that is over 20 cycles older for a sign that the cycles went back, and keeps it. The status then leaves it out as too old.

**Fix:** None yet. To try: keep the report that is nearest to the view's sample.

**Test:** `tests/open_bugs/frames/one_slow_host_blanks_the_signals.py`.

**Cost:** none
