# LIBRARY-6: A timestamp in a library's log line latches the turbine

**State:** open, not reached

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** A library that prints `ctime()` when curtailed passed its test. One curtailment latched all turbines as `crashed`. docs/discon.md says that logs are dropped and every clock shows record 2. Fortran's `DATE_AND_TIME` and `CPU_TIME` fail too, and `timespec_get` gives the real time.

**Cause:** glibc looks for /etc/localtime again, which src/law/host/confinement.cpp makes a fault.

**Fix:** None yet. To try: answer `openat` with ENOENT, or a dummy for writing. Answer `getrusage`, and replace the other clocks.

**Test:** `tests/open_bugs/library/timestamp_in_a_log_line_stops_the_turbine.py`.

**Cost:** none
