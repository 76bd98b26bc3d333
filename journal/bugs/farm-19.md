# FARM-19: A gateway that was cut off from the units counts energy twice for ten minutes

**State:** fixed

**Found by:** the audit.

**Showed:** It was 31% over the meters 45 s after the cut had healed.

**Cause:** What it had copied was set against its own next reading only at the next exchange.

**Fix:** The exchange of readings in [FARM-15](farm-15.md). A span that goes beyond the gateway's last reading
becomes its last reading.

**Test:** `EnergyOnDisk.AGatewayThatWasCutOffIsRightAsSoonAsItReadsAgain`.

**Cost:** None.

**Attacked:** It held in the drawn cases of [FARM-15](farm-15.md), with links between the three gateways cut
and healed at random.
