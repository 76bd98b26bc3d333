# RAMP-2: A gateway that is cut off together with one host raises a false `plant_lost`

**State:** fixed

**Found by:** an independent test of the clients and the operator's tools, as a lead.

**Showed:** After a split in which one gateway heard only one host, the shared alarms had a high `plant_lost`, although every turbine had run on its other two replicas.

**Cause:** `AlarmRules` in src/gateway/monitoring/alarm_rules.cpp took one replica's lack of samples as the turbine's. That replica may be the one that is cut off.

**Fix:** A unit of which only one replica reports, and that without samples, counts as unheard. If all do, the alarm is `gateway_cut_off`, and otherwise `turbine_unheard`.

**Test:** `Alarms.AGatewayThatIsCutOffWithOneHostDoesNotBlameThePlant`.

**Cost:** If the plant and two replicas of every unit are really lost, the high alarm is `gateway_cut_off`, beside those for the hosts.
