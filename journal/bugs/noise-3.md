# NOISE-3, LISTED-38: A machine that withholds CPU breaks P4 with no fault

**State:** open, tried

**Found by:** the audit.

**Showed:** With 13 to 35% of steal time, drills of 400 turbines miss three cycles in a row and stop turbines, with no fault injected. Overload can then last for seconds.

**Cause:** Two replicas of a unit are late at once, each by less than a stall. By reading, trouble also costs more CPU, and nothing sheds it. That part is not confirmed. With four fifths of each core taken in pieces under 2 ms, 45 turbines broke P4 and P7 201 times, and the records put each down to the machine. The same load at the replicas' own level showed as time on the run queue. A returning replica runs below the others, and on such a core waited up to 1.4 s.

**Fix:** None. The records now [tell the machine's lateness from the system's](noise-2.md), and `tidal drill` still exits 1. A test whose only breaches are of service, and whose own records show that the machine withheld CPU from the nodes concerned, or 5% of the whole run, is an expected failure of this bug. It says so, and ctest lists it as skipped. A breach of safety, missing evidence, a stop that was held though its majority was back, or a breach of service on a quiet machine still fails it. So a fault of service that shows only while the machine is that busy is not caught by a drill. The simulated twin of each drill excuses nothing.

**Test:** `tests/open_bugs/stress/overload_outlasts_its_cause.py`, and the drills in `tests/system/drills`, as expected failures on such a machine. `LateNodes.*` and `Starvation` in `tests/system/judge_test.py` hold the rule.

**Cost:** none
