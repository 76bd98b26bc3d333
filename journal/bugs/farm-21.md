# FARM-21, PROMISES-10: The loss to a crash of the plant is mostly not charged

**State:** fixed

**Showed:** Each turbine lost about 1.2 kWh. One gateway charged nothing, and the other half of it.

**Cause:** The recovery began only if one of ten readings a second saw the turbine uncommanded.

**Fix:** It also begins when a turbine goes from generating straight to starting, when its count of
ride-throughs changes, or when its meter goes back.

**Test:** `OneReading.ARestartBetweenTwoReadingsIsAFault`.

**Cost:** None.

**Attacked:** With real processes, the plant crashed under an export limit that held the turbines to a fifth.
Three gateways charged 0.89 to 0.90 kWh to `fault`, and nothing more once the turbine was back at its cap.
