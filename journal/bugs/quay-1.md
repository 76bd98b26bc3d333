# QUAY-1: A restore onto a rebuilt site exits with 0 and drops the backup's energy

**State:** fixed

**Found by:** an independent test of backups, upgrades and stored data.

**Showed:** A site with 5 kWh in its report was backed up, lost every disk, and was rebuilt an hour later. `tidal restore --setpoints --ledgers` exited with 0, twice, and both gateways showed no energy for the time before the loss. The seconds of availability did come back. That breaks G8, E1 and E4, and the manual's word that energy totals come back with `--ledgers`. It showed in four runs of four, and not if only the gateways had lost their disks.

It takes a backup whose oldest ten-minute period begins at a cycle no higher than the first that the rebuilt gateway reads. A site in its first 31 days has that, and so has one that was rebuilt in that time. The two cycles can be close, so the outcome may differ by gateway. In a random run on an older site, after its third rebuild, one gateway showed 15.6 kWh and the other 18.6, and restarts did not mend that. The backup of an older site that had never been rebuilt came back whole.

**Cause:** `EnergyLog::extend_to` in src/gateway/energy/energy_log.cpp makes one gap from the backup's oldest reading to the gateway's first. Both are near cycle 0 and have a meter near 0, so nothing in that gap says that the cycles and the meter began again inside it. `lies_within` in src/gateway/energy/spans.cpp then refuses each span of the backup, as its cycles reach beyond the gap's. `was_read` can refuse a span too, by cycles and meters alone. `to_add` takes no energy from a ten-minute row, and `post_periods` answers 200 whatever was dropped.

**Fix:** A span that is dated over a minute before one of the log's own readings, and reaches a higher cycle, either has a wrong date or is from before the cycles began again. It is now taken for the second if the log's meter showed something else in that cycle, or the cycle has yet to come. A backup's span is taken for it whenever it is from before the log began, as a rebuilt site can repeat both cycles and meter. The gap in which the cycles began again is taken if it follows on by both cycles and clock. So the earlier history also reaches a new gateway, and comes back from one that kept its disk.

**Test:** `EnergyOfARebuiltSite.ComesBackOnceFromABackupAndReachesANewGateway` and `EnergyOfARebuiltSite.ComesBackFromAGatewayThatKeptItsDisk`.

**Cost:** If a gateway's clock was over a minute behind when the site first ran, and its records were never redated, its backup adds that first stretch once more at another gateway. That is open under [LISTED-16](listed-16.md).
