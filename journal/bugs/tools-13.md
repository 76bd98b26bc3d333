# TOOLS-13: Old disks lower a raised format, and the confirmation leaves it so

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** The hosts and the plant came back on disks from before `raise-format`. After `confirm-locks` the units were in format 12, and the old build's `upgrade --check` passed. By G6 no format is lowered.

**Cause:** Only the replicas and the turbine remember the format. A witness's entry has none.

**Fix:** None yet. To try: witness the format, and raise it again with the confirmation.

**Test:** `tests/open_bugs/moves/old_disks_lower_a_raised_format.py`.

**Cost:** none
