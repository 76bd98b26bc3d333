# FIELD-12: Disks that are mounted after their services have started are overwritten

**State:** open, tried

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** The data disks of all hosts and the plant were mounted 0.5 s late. In one run of four, their saved limits were replaced by a new generation's. That breaks P3. The gateways hold those turbines.

**Cause:** The services start on the empty folders beneath, and `DiskFile` saves into whatever file is at its path later.

**Fix:** A store is never written over one on a disk that was mounted after the process began. `tidal host` sees such a disk within 250 ms, stops its processes, says why, and exits with 2. It does not restart by itself, since its replicas would join any that still run on empty folders.

What remains: an engineer who starts such a host again while the other two of a unit still run without their disks, against that message, has its limits replaced. The gateways hold the turbine meanwhile, and `tidal confirm-locks` gives it the witnessed limits again.

No fix seems possible. There are two places to stop it, and neither can tell this case from one that must go on:

- At the first start, a folder whose disk is not mounted is byte for byte a new disk, on which G2 has a host start by itself. A note elsewhere that the folder was a mount would not tell a late disk from a dead one. A mount that systemd knows of is waited for already, by the units' `StateDirectory`.
- At the restart, the replica finds a running unit of a later generation, and has an older one's disk. That is any host that returns after the other two were replaced, and B11 has it catch up. To prefer its disk would undo what was saved since.

**Test:** `tests/open_bugs/cluster/late_disks_that_are_mounted_one_at_a_time_are_replaced.py` shows what remains. The trial `disks_that_are_mounted_late_keep_what_they_have` guards the rest.

**Cost:** A service over whose data folder a disk with saved data is mounted ends, and needs a person to start it.
