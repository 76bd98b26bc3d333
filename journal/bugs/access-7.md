# ACCESS-7: One request from a stranger freezes the OPC UA bridge

**State:** fixed

**Found by:** the audit.

**Showed:** A Call of 8 MB on the unencrypted channel held up a stop for 7 s, and took 1.3 GiB.

**Cause:** The stack decodes a whole message before it asks who sent it. A limit on bytes alone is
not enough: an array of a million nulls takes five.

**Fix:** A connection may send 16 KiB in all until it has opened an encrypted channel with a trusted
certificate, and then 1 MiB for each request. An array inside a value may have 32 elements.

**Test:** "decodes nothing large for a stranger, nor anything huge for a trusted client" in
`bridge.test.js`.

**Cost:** A client must split a request of over 1 MiB, which is about 15,000 monitored items.

**Attacked:** A trusted viewer's 1 MiB of nested empty values held others up for 0.4 s.
