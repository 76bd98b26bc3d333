# DISKS-6: Beside a gateway of 3bddfc9d, a gateway leaves without handing over its energy

**State:** fixed

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** Disks were replaced in turn while the staying gateway ran 3bddfc9d. This build exited with 0, and 5.52 kWh were lost. That breaks E2 and E4.

**Cause:** That release has [STORED-1](stored-1.md), and never asks a leaving gateway to stay.

**Fix:** A gateway that has seen such a peer come back empty exits with 1, until the peer has asked for every period up to then. A rollback's restarts still exit with 0. The energy log keeps that loss, and each peer's last run. So a restart forgets nothing, and also notices a peer that came back empty meanwhile.

**Test:** `ALeavingGateway.FailsIfTheOtherCannotKeepItsEnergyRecords`. The code for gateways that do not sweep was deleted with format 14, as none can serve beside it.

**Cost:** Beside that release, the second disk can go only after up to 11 minutes.
