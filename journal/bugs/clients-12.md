# CLIENTS-12: The command line never shows why an alarm was shelved

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** Only `--json` has the reason, which docs/shift.md has the next shift read with `tidal alarms --show all`.

**Cause:** src/apps/cli/monitoring.cpp does not print it. The gateway also takes control characters in it.

**Fix:** None yet. To try: print it, escaped.

**Test:** `tests/open_bugs/clients/command_line_never_shows_why_an_alarm_was_shelved.py`.

**Cost:** none
