# NOISE-3, LISTED-38: A machine that withholds CPU breaks P4 with no fault

**State:** open, tried

**Found by:** the audit.

**Showed:** With 13 to 35% of steal time, drills of 400 turbines miss three cycles in a row and stop turbines, with no fault injected. Overload can then last for seconds.

**Cause:** Two replicas of a unit are late at once, each by less than a stall. With four fifths of each core taken in pieces under 2 ms, 45 turbines broke P4 and P7 201 times, and the records put each down to the machine. Trouble also made more work: see [SCALE-1](scale-1.md), [SCALE-2](scale-2.md), [STRESS-5](stress-5.md) and [SHED-1](shed-1.md).

**Fix:** In part, by those. No program can vote while two of its three replicas have no core, and P4 assumes that they run on time. The records [tell the machine's lateness from the system's](noise-2.md), and `tidal drill` does not pass such a run. A test whose only breaches are of service, and whose own records put each down to the machine, is an expected failure of this bug ([LISTED-58](listed-58.md)). It says so, and ctest lists it as skipped. A breach of safety, missing evidence, a stop that was held though its majority was back, or a breach of service on a quiet machine still fails it. The simulated twin of each drill excuses nothing.

**Test:** `tests/open_bugs/stress/overload_outlasts_its_cause.py`, the drills in `tests/system/drills` and `tests/system/networks_test.py`, as expected failures on such a machine. `LateNodes.*` and `Starvation` in `tests/system/judge_test.py` hold the rule.

**Cost:** none
