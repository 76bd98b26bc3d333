# FORMAT-1: A unit on three empty disks starts in format 13, though its site has not been raised

**State:** fixed

**Found by:** a reading of the fix of [RAISE-2](raise-2.md).

**Showed:** By that reading, to confirm such a unit ends the way back to 3bddfc9d, with no `raise-format`. That breaks G6. The test below showed it.

**Cause:** Empty disks cannot tell a new site from one that has lost them, and a new site starts in the newest format. Format 13 brought this about.

**Fix:** A unit on empty disks takes the format that its turbine has saved. If that disk is empty too, the unit waits for the gateways, which say what format they have witnessed in it, or else see in other units. Only if nobody knows of any is the site new. [The design](../one-survivor.md#empty-disks).

**Test:** `AUnitInTheOlderFormat.StaysInItOnEmptyDisksSinceAGatewayRemembersIt`.

**Cost:** A new unit makes its first cold start only once it hears a gateway, and a second later while another is dead. Its turbine was held until then anyway.
