# UPKEEP-1: A plant whose data disk is unmounted in service exits for good, and its turbines stop

**State:** fixed

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** The plant's data folder was a mount of its own, and was unmounted lazily in service, to stand for a device that drops out. The plant said that "a disk was mounted" and exited with 2, after which systemd does not restart it. All its turbines showed `no_samples`. That breaks P12: losing a disk stops no turbine. It showed in 2 of 2 runs, and not when the folder was only emptied. The fix of [FIELD-12](field-12.md) caused it: the earlier build keeps generating. Hosts and gateways run the same check, but were not tried.

**Cause:** `RunningShare::require_same_disk` in src/apps/cli/host.cpp takes any change of the mount id for a late mount. By reading, `os::mount_of` also gives the parent's mount after any error of `statx`, so a failed filesystem that answers `EIO` would have the same effect without an unmount.

**Fix:** Only a disk that covers the first one counts, and only if it has saved data. One that is unmounted or fails is merely lost, and the service runs on.

**Test:** The trial `disks_that_drop_out_in_service_are_failing_and_never_empty`.

**Cost:** none
