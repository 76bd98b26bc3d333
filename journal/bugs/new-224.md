# NEW-224: In an upgrade, a bare stop that fails at the newer gateway is refused at the older one

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** The newer gateway was cut from the hosts. The keyed repeat at the older one got a 422, and the turbine ran on.

**Cause:** The fix of [NEW-211](new-160.md) made every such key look used to an older gateway.

**Fix:** That of a bare stop is left alone.

**Test:** `KeysInAnUpgrade.OfABareStopStayUsableAtAnOlderGateway`.

**Cost:** The older gateway makes such a stop anew, as in [KNOWN-5](known-5.md).

**Attacked:** With a real gateway of each release (4fcb81be and e275f5e0), the scripts of NEW-224 and NEW-211 pass. In one run each, a bare stop that
failed at the older gateway was saved at the newer, and a stop with a limit was not applied twice after another token had used its key for a bare
stop. The older gateway still gives 422 to a bare stop whose key another token has used for a limit at the newer one; I did not compare that with two
old gateways.
