# FIELD-6: A moment of full disk breaks the OPC UA trust list for good

**State:** open, not reached

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** Empty `.der` files remain. With room again, `tidal opcua clients` and `distrust` exit with 1 and name no file, and the client that should be shut out still connects. That breaks M4.

**Cause:** opcua/trust.js writes in place, syncs nothing, and throws on any bad file.

**Fix:** None yet. To try: write, sync and rename. Skip and name bad files.

**Test:** `tests/open_bugs/field/bridge_trust_list_after_a_full_disk.py`.

**Cost:** none
