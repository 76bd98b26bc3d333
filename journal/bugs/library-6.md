# LIBRARY-6: A timestamp in a library's log line latches the turbine

**State:** fixed

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** A library that prints `ctime()` when curtailed passed its test. One curtailment latched all turbines as `crashed`. docs/discon.md says that logs are dropped and every clock shows record 2. Fortran's `DATE_AND_TIME` and `CPU_TIME` fail too, and `timespec_get` gives the real time.

**Cause:** glibc looks for /etc/localtime again, which src/law/host/confinement.cpp makes a fault.

**Fix:** The files that libc looks for by itself are absent at any time, and a log may be created again. `timespec_get`, `ftime`, `getrusage` and `times` show record 2. To look for any other file after start-up is still a fault, since its absence could change the settings. A Fortran library with `DATE_AND_TIME`, `CPU_TIME` and a log that it reopens passes `law test`.

**Test:** `Library.MayAppendTheTimeToALogAndEveryClockShowsItsOwnTime` and `Library.ReachesNoFile`.

**Cost:** none
