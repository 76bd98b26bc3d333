# NEW-224: In an upgrade, a bare stop that fails at the newer gateway is refused at the older one

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** The newer gateway was cut from the hosts. The keyed repeat at the older one got a 422, and the turbine ran on.

**Cause:** The fix of [NEW-211](new-160.md) made every such key look used to an older gateway.

**Fix:** That of a bare stop is left alone.

**Test:** `KeysInAnUpgrade.OfABareStopStayUsableAtAnOlderGateway`.

**Cost:** The older gateway makes such a stop anew, as in [KNOWN-5](known-5.md).
