# PROMPT-1: A search of the trail misses text that has a quote or a backslash

**State:** fixed

**Found by:** an independent test of the command line and the console, as a lead. It was then reproduced on the real programs.

**Showed:** `tidal audit --search '"permit 7"'` found no lock that had those words in its reason.

**Cause:** The gateway looked for the words in each entry's JSON, where both characters are escaped.

**Fix:** It looks for them as they were typed, and as JSON writes them.

**Test:** `test_a_search_finds_quotes_and_backslashes` in `tests/system/surroundings_test.py`.

**Cost:** none
