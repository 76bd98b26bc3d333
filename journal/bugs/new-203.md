# NEW-203: A shelving lasts longer than was ordered once the cycle is made slower

**State:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** After a change of timing, an alarm stayed shelved beyond its time.

**Cause:** A shelving is counted in cycles, and did not say how long they were.

**Fix:** It records the cycle's length, and ends for good if the cycle becomes longer.

**Test:** `AlarmTable.AShelvingIsNotStretchedBySlowerCycles`. It has no script.

**Cost:** Such a change ends every shelving early. One that the previous release made or reads is as before.

**Attacked:** On a real site, an alarm was shelved for two hours, and the site was restarted with cycles of 11 ms in place of 10. The shelving had
ended at both gateways (two runs), and did not come back with the old timing. With the timing unchanged it stayed, an hour shorter, as documented.
