# CONNECT-3: A power cut undoes `tidal opcua distrust`, and `trust`

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** The command printed "No longer trusted". After a power cut 0.5 s later, on ext4, the certificate was trusted again. A newly trusted one was gone likewise. That breaks M4 and B12.

**Cause:** opcua/trust.js syncs neither the file nor its folder. [FIELD-6](field-6.md) is the same write on a full disk.

**Fix:** The file and its folders are synced before the command answers.

**Test:** `opcua/test/trust.test.js`.

**Cost:** none
