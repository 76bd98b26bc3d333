# MOVES-4: The drain of a host that a spare has replaced holds nothing

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** `drain 0`, `hand-back` and `drain 1 --in-place` each exited with 0, though the hand-back had refilled host 0. Stopping both latched every turbine. By G4 a drain lasts until `tidal undrain`.

**Cause:** `replicas_of_host` in src/gateway/link/drainer.cpp leaves out replicas that were taken over, so no unit records the drain.

**Fix:** From format 13 on, each unit that could use the host keeps its drain, whether or not it has a replica there, and moves none to it. So no gateway needs to know. The owner's `tidal hand-back --host` ends the drain and says so, since the manual's steps for a dead host end that way. See [one-drained-host](../one-drained-host.md).

**Test:** `AReplacedHost.GetsNoReplicaBackWhileItIsDrained`, and `ADrainOfAnUnusedHost.BarsAHandBackUntilItsOwnerEndsIt` with the rest of that suite.

**Cost:** Such a drain must be ended like any other, and bars any other in its units meanwhile. In format 12 it holds nothing, as in that format's release.
