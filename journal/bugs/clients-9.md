# CLIENTS-9: A quiet OPC UA subscription dies when its keys are renewed

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** With keys of 20 s, a client could not read a keep-alive, missed a saved stop, and noticed 20 s later. The default of 600 s was not tried. docs/opcua.md promises ten updates a second.

**Cause:** node-opcua-secure-channel 2.182 answers a Publish under the request's token, which may have expired.

**Fix:** None yet. To try: answer under the current token, or cap the keep-alive time.

**Test:** `tests/open_bugs/clients/a_quiet_opcua_subscription_dies_when_its_keys_are_renewed.py`.

**Cost:** none
