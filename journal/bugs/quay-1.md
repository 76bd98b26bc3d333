# QUAY-1: A restore onto a rebuilt site exits with 0 and drops the backup's energy

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and stored data.

**Showed:** A site with 5 kWh in its report was backed up, lost every disk, and was rebuilt an hour later. `tidal restore --setpoints --ledgers` exited with 0, twice, and both gateways showed no energy for the time before the loss. The seconds of availability did come back. That breaks G8, E1 and E4, and the manual's word that energy totals come back with `--ledgers`. It showed in four runs of four, and not if only the gateways had lost their disks.

It takes a backup whose oldest ten-minute period begins at a cycle no higher than the first that the rebuilt gateway reads. A site in its first 31 days has that, and so has one that was rebuilt in that time. The two cycles can be close, so the outcome may differ by gateway. In a random run on an older site, after its third rebuild, one gateway showed 15.6 kWh and the other 18.6, and restarts did not mend that. The backup of an older site that had never been rebuilt came back whole.

**Cause:** `EnergyLog::extend_to` in src/gateway/energy/energy_log.cpp makes one gap from the backup's oldest reading to the gateway's first. Both are near cycle 0 and have a meter near 0, so nothing in that gap says that the cycles and the meter began again inside it. `lies_within` in src/gateway/energy/spans.cpp then refuses each span of the backup, as its cycles reach beyond the gap's. `was_read` can refuse a span too, by cycles and meters alone. `to_add` takes no energy from a ten-minute row, and `post_periods` answers 200 whatever was dropped.

**Fix:** None yet.

**Test:** `tests/open_bugs/stored/a_restore_onto_a_rebuilt_site_drops_the_energy.py`
