# FARM-6: When gateways reconnect, the older export order wins if its clock was ahead

**State:** fixed

**Showed:** The mean was 64 to 67% over the later order's limit, and both gateways then showed `unknown`.

**Cause:** Orders were ranked by their ledger stamps, which follow wall clocks.

**Fix:** The ordinals of [FARM-2](farm-2.md). They follow the cycle, and the ledger's orders are ranked by
them.

**Test:** `ExportRoutesTest.KeepsTheLaterOrderWhenGatewaysReconnectWhateverTheirClocksSay`.

**Cost:** None.
