# DISKS-6: Beside a gateway of 3bddfc9d, a gateway leaves without handing over its energy

**State:** open, tried

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** Disks were replaced in turn while the staying gateway ran 3bddfc9d. This build exited with 0, and 5.52 kWh were lost. That breaks E2 and E4.

**Cause:** That release has [STORED-1](stored-1.md), and never asks a leaving gateway to stay.

**Fix:** In part. A gateway that has seen such a peer come back empty exits with 1, until the peer has asked for every period up to then. That mends the case that showed it, and a rollback's restarts still exit with 0.

What remains: a gateway that is itself restarted in those minutes forgets the loss. To try: note it in the energy log.

**Test:** `ALeavingGateway.DISABLED_RemembersThroughARestartThatTheOtherHasLostItsEnergyRecords` shows the remainder. The fixed part has `ALeavingGateway.FailsIfOneOfTheLastReleaseHasJustLostItsEnergyRecords`.

**Cost:** Beside that release, the second disk can go only after up to 11 minutes.
