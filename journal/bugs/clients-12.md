# CLIENTS-12: The command line never shows why an alarm was shelved

**State:** fixed

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** Only `--json` has the reason, which docs/shift.md has the next shift read with `tidal alarms --show all`.

**Cause:** src/apps/cli/monitoring.cpp does not print it. The gateway also takes control characters in it.

**Fix:** It is printed, with a question mark for each control character.

**Test:** `test_an_alarm_shows_names_as_they_are_and_why_it_was_shelved` in `tests/cli/command_line_test.py`.

**Cost:** none
