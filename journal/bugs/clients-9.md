# CLIENTS-9: A quiet OPC UA subscription dies when its keys are renewed

**State:** fixed

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** With keys of 20 s, a client could not read a keep-alive, missed a saved stop, and noticed 20 s later. The default of 600 s was not tried. docs/opcua.md promises ten updates a second.

**Cause:** node-opcua-secure-channel 2.182 answers a Publish under the request's token, which may have expired.

**Fix:** opcua/current-keys.js answers under old keys only until they expire or the client uses newer ones. A first attempt took the keys of the client's last request, and failed a client that sends nothing but renewals.

**Test:** "answers a Publish under the newest keys" in `opcua/test/surroundings.test.js`.

**Cost:** none
