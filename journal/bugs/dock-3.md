# DOCK-3: After a restore onto a rebuilt site, new disks lose the energy that followed the rebuild

**State:** open, not reached

**Found by:** an independent test of the fixes to gateways and tools.

**Showed:** A site was rebuilt and restored, and then made 1.4 kWh. An hour later its plant got a new disk. Both gateways' disks were then replaced in turn by the three steps of docs/security.md, and each exited with 0. The backup's energy stayed, but the 1.4 kWh were at neither gateway. That breaks E1, E2, E4 and B12. It showed in three runs of three, and not without the restore. Where the plant kept its disk, the same period fell from 1.4 to 0.35 kWh in one run of four, which was not traced. By the code, each turbine can lose the spans that begin within a minute of the rebuild, so about one ten-minute period.

The fix of [QUAY-1](quay-1.md) brought it to this case: before that, the restore dropped the backup's energy, and the 1.4 kWh stayed, in two runs of two.

**Cause:** By reading, in `EnergyLog::fill_gaps` in src/gateway/energy/energy_log.cpp. The log now holds the gap in which the cycles began again, so `have_cycles_gone_back` makes the next span `may_be_mistaken`. It must then pass `is_borne_out`, which allows no added energy. The new gateway's gap reaches over the meter's reset and has none, so the span is left out, and the sweep still counts as done.

**Fix:** None yet.

**Test:** `tests/open_bugs/stored/new_disks_lose_the_first_energy_of_a_rebuilt_site.py`.
