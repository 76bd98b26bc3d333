# STORED-3: A gateway left out of the upgrade from format 10 brings back a replaced export limit

**State:** fixed

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** The limit was 900 kW. With both gateways upgraded and `current`, one enforced the earlier 300 kW and the other showed `unknown`. By X4 the newest order wins, and by G14 an upgrade keeps it.

**Cause:** Only replies are checked for their format. `Ledger::answer` takes any push, and rows that arrive after the file is marked are never converted.

**Fix:** A gateway converts what another pushes, as it does its own file, unless that one's reply has named format 12 or later. To refuse such pushes was no option: the previous release names no format in them either, and a gateway that is starting pushes before it can reply.

**Test:** `BareLedgers.ConvertWhatAGatewayOfAnEarlierFormatPushes`.

**Cost:** Entries that the previous release has already taken stay as they are. Setting the export limit again mends that.
