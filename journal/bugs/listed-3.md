# LISTED-3: Two equally damaged replicas outvote the sound one

**State:** open, not reached

**Found by:** a review of the project's own record ([fresh-seeds](../fresh-seeds.md)). It has been reproduced, as far as its test goes.

**Showed:** The turbine obeys their wrong commands. Seed 7009399 once showed it. That breaks P13 and D1.

**Cause:** `mark_if_damaged` in src/core/unit/state_machine.cpp leaves out a library's state, and bits that flip within a step.

**Fix:** None yet. To try: check a library's state between steps too.

**Test:** `tests/open_bugs/library/two_equally_damaged_libraries_outvote_the_sound_one.py`.

**Cost:** none
