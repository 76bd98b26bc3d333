# TRACED-3: Replacing a gateway's disk by the manual's rule loses trail entries

**State:** fixed

**Found by:** an independent trace of suspected losses.

**Showed:** Both gateways were `current` and `in_touch`. One was stopped in order and emptied while the other was short of CPU, and 40 to 77 saved orders vanished from both trails. That breaks C5 and C6.

**Cause:** A gateway that shut down waited only for its own disk, and `current` allows a second's lag.

**Fix:** It tells the others that it is leaving, and waits up to 20 s for them to sync all that it holds. If one should be running and none has, `tidal host` exits with 1 and says to keep the disk. See [the design](../handover.md). What a killed gateway had not passed on is [LISTED-10](listed-10.md).

**Test:** `tests/gateway/handover_test.cpp` and `tests/system/disks_test.py`. In the first case, all 6,401 saved orders outlived eight replacements.

**Cost:** A gateway takes about a second longer to stop, or up to 5 s if another has just crashed. It then exits with 1, where it exited with 0.
