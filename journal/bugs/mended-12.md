# MENDED-12: A revoked token halts a falling export limit for five days

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** At a gateway that lacked its revocation, a token ordered the same limit with a ramp of 1 W/s, and got 200, against C3.

**Cause:** A gap in the fix of [TRACED-4](traced-4.md), which judged an export order by its limit alone.

**Fix:** Such a gateway takes a new ramp only if the order lowers the target, and leaves it at no time higher than it would have been.

**Test:** `AThirdGateway.TakesNoSlowerRampForTheSameExportLimitWhileItIsCutOff`.

**Cost:** There, a lower limit gets 503 if its ramp would slow a fall, or if it has a ramp and the order in force is unknown. The answer says to leave the ramp out.
