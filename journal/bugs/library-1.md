# LIBRARY-1: A leaking library latches turbines that run the shipped law

**State:** fixed

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** Twelve of 18 turbines leaked 2 KiB a call. The six others latched `no_majority`. docs/promises.md says that a library which leaks stops only its own turbines.

**Cause:** Each call scans every page that was ever written (src/law/host/pages.cpp). The scan outranks all replicas and cannot pause, because `guard.calling` is already 0.

**Fix:** One timer covers all the work on a request: the call, the search for changes, the wiping and a restore. After its head start, that work goes on below all replicas. The written pages are not bounded, since their number differs between a replica that joined and one that did not. On real processes, the six other turbines latched before, and now miss no cycle.

**Test:** `Library.GivesWayToTheReplicasIfACallOrTheSearchForItsChangesIsSlow`, which counts 20 pauses if only the call can pause, and over 400 now.

**Cost:** Two system calls for each call of a library, which cost about as much as ROSCO's step.
