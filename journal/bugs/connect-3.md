# CONNECT-3: A power cut undoes `tidal opcua distrust`, and `trust`

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** The command printed "No longer trusted". After a power cut 0.5 s later, on ext4, the certificate was trusted again. A newly trusted one was gone likewise. That breaks M4 and B12.

**Cause:** opcua/trust.js syncs neither the file nor its folder. [FIELD-6](field-6.md) is the same write on a full disk.

**Fix:** None yet. To try: sync both before answering.

**Test:** `tests/open_bugs/stored/a_power_cut_undoes_opcua_trust_and_distrust.py`.

**Cost:** none
