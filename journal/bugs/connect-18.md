# CONNECT-18: `tidal alarms` calls the turbine WTG_1 "WTG 1"

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** An alarm's line had a space for the underscore in its turbine's name, though docs/shift.md allows such names.

**Cause:** `plain` in src/apps/cli/status_pages.hpp replaces every underscore in the message, so also those in signals' names.

**Fix:** None yet. To try: print messages as they are.

**Test:** `tests/open_bugs/record/command_line_alarms_misspell_names.py`.

**Cost:** none
