# HOLD-2: An order that is saved just before a power cut can be lost with old disks

**State:** fixed

**Found by:** the trial `a_stop_outlives_a_power_cut_at_once_and_old_disks`, on real processes.

**Showed:** A stop was answered `saved`, and the whole site lost its power within milliseconds. The unit and the plant came back on old disks, and the gateways on their own. Both vouched, and `tidal restart --unproven` started the turbine. That happened in one of four such cuts.

**Cause:** `saved` means two of the unit's disks. A gateway writes its copy up to 50 ms later, and must then sync it. Only a lock's answer waited for that.

**Fix:** No order or switch of law is answered `saved` until a gateway has synced its copy. If none can, the answer is `unknown`. See [the journal](../witness.md#saved-means-witnessed).

**Test:** `tests/gateway/witness_file_test.cpp`, and the simulator's rule I2.

**Cost:** Each order is answered one or two syncs later. With no working disk at any gateway, even a stop is answered `unknown`, though it applies.
