# NEW-8: One OPC UA client's subscription keeps changes from the others

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** A viewer monitored a value with a deadband of NaN, or a string with a range of two
dimensions. Later subscribers missed its changes and kept the old value as Good. Each change also
made the bridge drop the rest of its frame, and leave its gateway.

**Cause:** The stack throws on such items, from inside the call that sets a variable.

**Fix:** An item that throws gets `BadInternalError`, and nothing else is affected.

**Test:** "passes a change on to others, though the stack throws on one client's filter" in
`opcua/test/bridge.test.js`.

**Cost:** none

**Attacked:** 630 items with bad ranges, deadbands and queue sizes, which were then modified and
switched off and on. Another client got every change. A sampling interval of NaN leaves its own
request unanswered, and harms nobody else.
