# SITE-13: The manual's way to give a gateway a new address is refused

**State:** fixed

**Found by:** the audit.

**Showed:** The manual restarted every host by an upgrade, which the moved gateway refused, as it
heard no replica.

**Cause:** Only a restart gave a host a gateway's new address.

**Fix:** A reload now does, as in SITE-3. The manual restarts the other gateways, and reloads every
machine. No host restarts.

**Test:** `Link.GoesToTheNewAddressOfAGatewayAtOnce`.

**Cost:** none.

**Attacked:** On a real site both gateways were moved in turn as the manual says, the second to the first one's old address. Both
saw the array, an export limit and orders were saved, and a spare then took over a dead host.
