# LOGBOOK-5: After a gateway's pause, `export_exceeded` clears while the farm is far over its limit

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** The gateways heard the hosts but could not reach them, so the farm gave 1 MW under a new limit of 200 kW. `export_exceeded` was raised and acknowledged. One gateway died, and the other was paused for 16 s. A few seconds after it woke, the alarm was cleared, though the same gateway showed a mean of 999 kW. That breaks A3 and X8. It showed in three runs of three, and not after a pause of 3 s. By the code the alarm is raised anew some 20 s after the pause.

**Cause:** `ExportController::note_output` in src/gateway/link/export_controller.cpp drops samples that are over 15 s old. With none left it takes the farm to have been free, and notes the present output as the target. `add_mean` then finds nothing exceeded for 15 s, which `AlarmRules::on_array` reads as normal, and not as unknown.

**Fix:** While the mean is above the present target, and only the time to shed keeps it from counting as exceeded, the alarm's rule answers unknown. That neither raises nor clears it.

**Test:** `ExportRoutesTest.ClearsThatAlarmAfterAPauseOnlyOnceTheOutputIsUnderTheLimit`.

**Cost:** An alarm that stands when the limit is lowered again clears only once the farm has reached the new target.
