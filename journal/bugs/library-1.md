# LIBRARY-1: A leaking library latches turbines that run the shipped law

**State:** open, not reached

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** Twelve of 18 turbines leaked 2 KiB a call. The six others latched `no_majority`. docs/promises.md says that a library which leaks stops only its own turbines.

**Cause:** Each call scans every page that was ever written (src/law/host/pages.cpp). The scan outranks all replicas and cannot pause, because `guard.calling` is already 0.

**Fix:** None yet. To try: pause that work too, as well as `prefetch`, `wipe_stack`, `forget` and `restore`, and bound the changed pages.

**Test:** `tests/open_bugs/library/leaking_library_stops_other_turbines.py`.

**Cost:** none
