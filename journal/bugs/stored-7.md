# STORED-7: A site that once rolled back from format 11 loses its export limit in the upgrade, and every turbine is held

**State:** fixed

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** The limit was lifted under format 11's build, and 300 kW was saved after a rollback. After the upgrade both gateways showed `unknown`, and all turbines had `awaits_export_limit`. By G14 data of formats 10 and 11 is converted.

**Cause:** Every order without an ordinal gets 1 (src/migration/ledger_rows.cpp), so any order by the newer build outranks all later ones by the older.

**Fix:** When a ledger or backup is converted, each order that came after all the numbered ones gets the next ordinal, and names those as replaced. That is how format 11 ranked them.

**Test:** `OldExportOrder.FromAfterARollbackOutranksAllThatWereNumbered`.

**Cost:** Data that an earlier release has converted stays as it is. Its limit shows as `unknown` until it is set again.
