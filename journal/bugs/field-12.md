# FIELD-12: Disks that are mounted after their services have started are overwritten

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** The data disks of all hosts and the plant were mounted 0.5 s late. In one run of four, their saved limits were replaced by a new generation's. With the gateways' disks late as well, a locked turbine generated. That breaks P3 and P8.

**Cause:** The services took the empty folders beneath for new disks. A first fix ended a service when a disk appeared over its folder, but by then the unit had begun again without its orders.

**Fix:** No service starts on a folder that nobody initialized, and no process makes its folder in one. See [the design](../initialized-disks.md).

**Test:** The trials `disks_that_are_mounted_late_in_any_order_keep_every_order` and `disks_that_drop_out_in_service_are_failing_and_never_empty`, and `DiskFile.IsUnreadableAndNotEmptyInAFolderThatNobodyInitialized`.

**Cost:** Each new disk needs `tidal init-disk`, which the playbooks run for a new machine.
