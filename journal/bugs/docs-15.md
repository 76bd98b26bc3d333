# DOCS-15: Both examples of a speed are refused

**State:** fixed

**Found by:** the audit.

**Showed:** `1.4rad/s` and `13rpm` exited with 2.

**Cause:** They were above the default rating.

**Fix:** The page has lower ones.

**Test:** `test_the_manuals_examples_of_a_speed_are_within_the_default_ratings` in
`tests/cli/command_line_test.py`.

**Cost:** none.

**Attacked:** Both of the command line page's examples of a speed were given to a real array, and saved.
