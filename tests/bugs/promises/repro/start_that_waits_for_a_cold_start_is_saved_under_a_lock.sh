#!/bin/sh
# P8. Old disks lack a lock, and starts are sent while the unit's last host boots. None may be saved.
exec python3 -B tests/promises/trials.py --seed 1 a_start_that_waits_for_a_cold_start_lifts_no_lock
