# TOOLS-11: Growth rewrites the gaps and coverage of periods that were finished

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** A wholly observed period had `coverage` 1.0. After a growth from two turbines to four it had 0.5, and a gap of 1,200 s. That breaks E3, E4 and E5.

**Cause:** `energy_report` in src/gateway/energy/report.cpp has no date for a turbine's beginning, so all earlier periods count it as unobserved.

**Fix:** None yet. To try: count a turbine only from when it was added.

**Test:** `tests/open_bugs/moves/growth_rewrites_the_coverage_of_finished_periods.py`.

**Cost:** none
