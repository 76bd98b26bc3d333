# PROMPT-2: A filter that means nothing gives an answer to another question

**State:** fixed

**Found by:** an independent test of the command line and the console, as a lead. It was then reproduced on the real programs.

**Showed:** `tidal audit --outcome failed` said that nothing fits, and exited with 0. `/report?date=2020-01-01` gave today's report.

**Cause:** An outcome was compared as any text, and a read passed over parameters that it did not know.

**Fix:** The report, the trail, the alarms, the logbook, the stops and the history answer 400 for a parameter that they lack, and list those that they have. So does the trail for an outcome that is none.

**Test:** `test_a_filter_that_means_nothing_is_refused` in `tests/system/surroundings_test.py`.

**Cost:** A program that adds a parameter of its own to those reads must drop it.
