# ACCESS-3: 65 bytes from a stranger kill the OPC UA bridge

**State:** fixed

**Found by:** the audit.

**Showed:** A Hello and a bad chunk header in one TCP segment ended the process.

**Cause:** The stack throws from a socket's listener, and nothing confined an error to its
connection.

**Fix:** `opcua/connections.js` closes a socket whose listener throws. An error from a later
callback is logged, at most once a second, and the bridge goes on.

**Test:** "outlives a stranger's damaged input, however it is split" in `bridge.test.js` sends those
bytes, and 400 damaged inputs from fixed seeds, through the real socket.

**Cost:** none

**Attacked:** A subscription can make the stack throw too, outside any socket's listener:
[NEW-8](new-8.md).
