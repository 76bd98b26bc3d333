# LISTED-58: Under heavy steal, a drill's demands on counts are excused for the whole run

**State:** open, tried

**Found by:** a review of the project's own record ([NOISE-3](noise-3.md), [drills-under-steal](../drills-under-steal.md)). It has been reproduced, as far as its test goes.

**Showed:** Each becomes a skip, whatever its cause, and one full CI run skipped 11. At 2 to 5%, or in a stall of 0.4 s, tests fail by chance. That hides breaches of P4 and P7.

**Cause:** `tidal check`, tests/system/judge/verdict.py and the rehearsal of an upgrade judged the whole run by its steal time.

**Fix:** In part. From 5% of steal, all three now leave out only the cycles within half a second after time was withheld from a core of their own unit ([stalls-and-shedding](../stalls-and-shedding.md)). The audits' detector reads each core's steal time every 100 ms for that. A gap or stop in any other cycle fails the audit. We ran 12 audits of faults, maintenance and reconfiguration on three cores, of which stalls of 0.5 to 40 ms on average took 7 to 10%, evenly or in bursts. Ten had no finding. In the other two, all ten findings lay in such cycles.

What remains: once any cycle is left out, a drill's test excuses each demand on the run as a whole, such as a count of moves. Those also depend on the gateways' and operators' cores, which a drill does not watch, so a narrower rule would accuse the machine's stalls. Steal of 2 to 5% can still fail a test by chance.

**Test:** `LateNodes.DISABLED_FailADrillsDemandOnATurbineThatHeavyStealMissed` shows what remains. `Starvation` in `tests/system/judge_test.py`, `LateNodes.AreNotPutDownToStealThatMissedTheirCoresOrTheirCycles` and `LateNodes.LeaveARunUnjudgedIfServiceFellShortAndMostWereWithheld` guard the rest.

**Cost:** A drill whose gaps only stalls excuse, on a machine that left little to judge, used to pass and is now skipped.
