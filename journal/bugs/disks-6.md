# DISKS-6: Beside a gateway of 3bddfc9d, a gateway leaves without handing over its energy

**State:** open, not reached

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** Disks were replaced in turn while the staying gateway ran 3bddfc9d. This build exited with 0, and 5.52 kWh were lost. That breaks E2 and E4.

**Cause:** That release has [STORED-1](stored-1.md), and never asks a leaving gateway to stay.

**Fix:** None yet. To try: exit with 1 unless the peer has asked for every ended period. That must not fail a rollback's restarts.

**Test:** `tests/open_bugs/stored/exit_0_beside_the_last_release_loses_energy.py`.

**Cost:** none
