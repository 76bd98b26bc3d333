# FIELD-6: A moment of full disk breaks the OPC UA trust list for good

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** Empty `.der` files remain. With room again, `tidal opcua clients` and `distrust` exit with 1 and name no file, and the client that should be shut out still connects. That breaks M4.

**Cause:** opcua/trust.js writes in place, syncs nothing, and throws on any bad file.

**Fix:** A trusted certificate is written aside, synced and renamed. A damaged file is named and passed over, and a refused client's is written anew when it next connects.

**Test:** `opcua/test/trust.test.js`.

**Cost:** none
