# MENDED-7: A drain moves its replicas to a drained spare, and one failure then stops the farm

**State:** open, tried

**Found by:** an independent test of the fixes to tools and access.

**Showed:** `drain 3`, of an idle spare, and `drain 0` exited with 0, and host 0's replicas went to spare 3. With both stopped, the death of host 1 stopped every turbine, against G15.

**Cause:** Units choose among all the spares that they hear, and know nothing of an idle one's drain. Release 3bddfc9d has this too. The fixes of MOVES-3 and MOVES-4 did not cause it, but left it out.

**Fix:** A gateway refuses to evacuate a host while a drained spare runs, and says to stop or undrain the spare, or to drain in place. An upgrade that is run again begins with a spare that it left drained, as with any other drained host.

What remains: a drained spare that is off during another host's drain, and is then started, can still be given that host's replicas. To tell units of a spare's drain needs a new format.

**Test:** `ADrainThatNoUnitKeeps.BarsAnEvacuationWhileItsSpareRuns`. `tests/open_bugs/moves/a_drained_spare_that_starts_takes_a_drained_hosts_replicas.py` shows what remains.

**Cost:** The drain is refused even if the units would have chosen another spare, since an order cannot name one.
