# FIELD-12: Disks that are mounted after their services have started are overwritten

**State:** open, tried

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** The data disks of all hosts and the plant were mounted 0.5 s late. In one run of four, their saved limits were replaced by a new generation's. That breaks P3. The gateways hold those turbines.

**Cause:** The services start on the empty folders beneath, and `DiskFile` saves into whatever file is at its path later.

**Fix:** A store is never written over one on a disk that was mounted after the process began. `tidal host` sees such a disk within 250 ms, stops its processes, says why, and exits with 2. It does not restart by itself, since its replicas would join any that still run on empty folders.

What remains: an engineer who starts such a host again while the other two of a unit still run without their disks, against that message, has its limits replaced. To a unit that is a disk which returns after a total loss. To refuse an empty data folder would end this, but a host with a new disk must catch up by itself, and /etc/tidal is read-only to the service.

**Test:** None yet. The remainder needs hosts that are mounted and restarted one at a time. The trial `disks_that_are_mounted_late_keep_what_they_have` guards the rest.

**Cost:** A service over whose data folder a disk with saved data is mounted ends, and needs a person to start it.
