# LISTED-3: Two equally damaged replicas outvote the sound one

**State:** open, not reached

**Found by:** a review of the project's own record ([fresh-seeds](../fresh-seeds.md)). It is confirmed in the code.

**Showed:** The turbine obeys their wrong commands. Seed 7009399 once showed it. That breaks P13 and D1.

**Cause:** `mark_if_damaged` in src/core/unit/state_machine.cpp leaves out a library's state, and bits that flip within a step.

**Fix:** None yet. To try: check a library's state between steps too.

**Test:** None yet. It needs the same flipped bit in two libraries' processes, which no scenario can order.

**Cost:** none
