# LIBRARY-5: A library that slows to 0.4 ms briefly stops other turbines

**State:** open, not reached

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** Eighteen of 24 turbines took a slow branch. The six under the shipped law made 11 or 12 brief safe stops. docs/control-law.md says that other replicas go first after 125 µs.

**Cause:** Probably an untimed call pauses only 500 µs after a tick (src/law/host/guarded_call.cpp), and shorter calls raise no alert.

**Fix:** None yet. To try: time a library's calls for as long as they are slow.

**Test:** `tests/open_bugs/library/slow_library_stops_other_turbines.py`.

**Cost:** none
