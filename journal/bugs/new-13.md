# NEW-13: A lock that the older build took is restored five seconds late

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** After an upgrade, a site came back with its disks from before it. The gateways showed the
lock at once, while the turbine ran up to 497 kW.

**Cause:** An older build's entry has no revision, so it was taken for a request that is still under
way, and waited for. A unit in format 10 does not wait meanwhile.

**Fix:** Such an entry counts as settled if it comes while the gateway catches up.

**Test:** `MaintenanceLocks.OfAnOlderBuildAreRestoredAsSoonAsTheGatewaysHaveCaughtUp`.

**Cost:** none

**Attacked:** The entry was only at the gateway that started three seconds later. The lock was back
within two seconds of that.
