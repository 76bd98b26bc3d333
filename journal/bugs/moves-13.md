# MOVES-13: The doctor fails on a plant whose turbines are all retired

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** It exits with 2, and asks for the keyring that it has. docs/commissioning.md has it run on every machine of the inventory.

**Cause:** src/site/doctor.cpp finds a plant only by its turbines. The fix of [NEW-204](new-204.md) covers only hosts.

**Fix:** The doctor finds such a plant by its address too.

**Test:** `TheDoctor.ExaminesAPlantWhoseTurbinesAreAllRetired`. The first case writes its stages by hand, which `tidal init` now refuses for machines that lack them. A copy that first removes the machines' folders shows the bug at 3bddfc9d, and passes now.

**Cost:** none
