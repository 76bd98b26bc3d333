# STORED-3: A gateway left out of the upgrade from format 10 brings back a replaced export limit

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** The limit was 900 kW. With both gateways upgraded and `current`, one enforced the earlier 300 kW and the other showed `unknown`. By X4 the newest order wins, and by G14 an upgrade keeps it.

**Cause:** Only replies are checked for their format. `Ledger::answer` takes any push, and rows that arrive after the file is marked are never converted.

**Fix:** None yet. To try: refuse pushes that name no format, or pass them through `upgraded_body`.

**Test:** `tests/open_bugs/stored/left_out_gateway_brings_back_an_old_export_limit.py`.

**Cost:** none
