# PROMPT-4: The lists of stops and events are cut off without a word

**State:** fixed

**Found by:** an independent test of the command line and the console, as a lead.

**Showed:** `tidal stops` listed the last 1,000 stops as if they were all, and `tidal history` the last 500 events of each kind. The console showed 100 events.

**Cause:** The answers did not say that there were more.

**Fix:** They do, as `more` and `more_events`, and both clients say so.

**Test:** `TheHistory.SaysThatItLeavesOutTheEarliestStopsAndEvents`, and `test_a_list_that_is_cut_off_says_so` in `tests/cli/command_line_test.py`.

**Cost:** none
