# STORED-7: A site that once rolled back from format 11 loses its export limit in the upgrade, and every turbine is held

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** The limit was lifted under format 11's build, and 300 kW was saved after a rollback. After the upgrade both gateways showed `unknown`, and all turbines had `awaits_export_limit`. By G14 data of formats 10 and 11 is converted.

**Cause:** Every order without an ordinal gets 1 (src/migration/ledger_rows.cpp), so any order by the newer build outranks all later ones by the older.

**Fix:** None yet. To try: where either of two orders has ordinal 1, rank them by stamp.

**Test:** `tests/open_bugs/stored/upgrade_after_a_rollback_loses_the_export_limit.py`.

**Cost:** none
