# CONSOLE-4: An export limit from the console is dropped, with no sign for 20 s

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** With the gateway in use paused, the dialog closed. For 20 s there was no notice and nothing under Your changes, and then "unknown". The limit was never set. docs/console.md says that an unanswered change goes to the next gateway.

**Cause:** Only setpoints and restarts were hedged. An export limit went to one gateway.

**Fix:** It shows as pending, and goes on once its gateway falls silent. Every copy names the order that it replaces. A refusal after an unanswered copy is called unknown. `tidal export-limit` also goes on, once its attempt has failed or timed out.

**Test:** `console/test/reach.test.ts`, and `test_an_export_limit_that_gets_no_answer_goes_to_the_next_gateway` in `tests/cli/command_line_test.py`.

**Cost:** none
