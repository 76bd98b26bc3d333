# CONNECT-8: A leak at a turbine that has already tripped shows nowhere

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** A turbine had latched "flow is stale". Its PLC then reported a leak for 12 s, which no alarm, status, stop or history named. That breaks R3 and R9.

**Cause:** `SafeStopLatch::trip` keeps the first trip, and a fault reaches people only as a latch's reason.

**Fix:** Each sample carries the faults that stand. The status, the API and the turbine's page show them, and the plant logs each as it comes. The stop and its alarm keep their first reason.

**Test:** `a_leak_shows_though_a_sensor_had_stopped_the_turbine` in `tests/system/real_turbine_test.py`.

**Cost:** Four bytes in each sample and report of format 13. In format 12 only the plant's log has them.
