# LIBRARY-8: There is no switch back from a library that two hosts lack

**State:** open, not reached

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** After a cold start, the two hosts without the files form the unit, and the sound one stays `joining`. The switch is refused, and the message blames that host. docs/control-law.md says to switch back after `missing`.

**Cause:** Probably the digest depends on whether a replica has the law (src/core/unit/state_machine.cpp), so the one that has it cannot join.

**Fix:** None yet. To try: while the fault is `missing`, let any replica follow without the law.

**Test:** `tests/open_bugs/library/no_way_back_from_a_missing_library.py`.

**Cost:** none
