# CONNECT-18: `tidal alarms` calls the turbine WTG_1 "WTG 1"

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** An alarm's line had a space for the underscore in its turbine's name, though docs/shift.md allows such names.

**Cause:** `plain` in src/apps/cli/status_pages.hpp replaces every underscore in the message, so also those in signals' names.

**Fix:** Messages, advice, laws' names and parameters' meanings are printed as they are.

**Test:** `test_an_alarm_shows_names_as_they_are_and_why_it_was_shelved` in `tests/cli/command_line_test.py`.

**Cost:** none
