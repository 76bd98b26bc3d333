# SURVIVOR-3: Cycles repeat on disks from an orderly stop, though the gateways remember them

**State:** fixed

**Found by:** an independent test of the fix of [LISTED-13](listed-13.md).

**Showed:** The disks of the plant and the hosts were copied during an orderly stop. The site ran for eight seconds more, and the copies were put back. Both gateways kept their disks. Cycles went back from 361251 to 360446, so the turbine opened the same ones again. By P1, if all four disks are lost, "a gateway that has watched the unit ... keeps the cycles from going back", and LISTED-13's fix names "empty or old disks". It showed in two runs of two, and not with copies that were made after a power cut. No fix caused it: the build before does the same.

**Cause:** `first_unused_cycle` in src/core/unit/base_search.cpp returns early if the turbine's disk was written at the end of the unit's last run. But it takes that run from the replicas' disks, which are just as old, and so never looks at the gateways' `resumption`. `ColdStartTally::needs_gateways` does not wait for them either, since the turbine's disk is not empty.

**Fix:** A gateway also names the last point of the unit's history that it has witnessed. Disks that lack it do not pass for current. A gateway that is away is part of [LISTED-13](listed-13.md).

**Test:** `AUnit.CommandsNoCycleAgainOnCopiesFromAnOrderlyStopThatAGatewayKnowsToBeOld`.

**Cost:** none
