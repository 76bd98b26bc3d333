# STORED-5: After a total loss, a restore undoes an acknowledgement and a shelving that were saved since

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** A standing `host_lost` was acknowledged and shelved. `restore --ledgers` ended it, and it was raised anew with neither. By G9 a restore undoes nothing that the gateways know.

**Cause:** The backup's clear sorts after the new raise, as in [STORED-4](stored-4.md). The shelving with the higher cycle wins, even one that has run out.

**Fix:** None yet. To try: as for STORED-4, and rank shelvings by their entries' stamps.

**Test:** `tests/open_bugs/stored/restore_undoes_a_later_shelving.py`.

**Cost:** none
