# CONNECT-8: A leak at a turbine that has already tripped shows nowhere

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** A turbine had latched "flow is stale". Its PLC then reported a leak for 12 s, which no alarm, status, stop or history named. That breaks R3 and R9.

**Cause:** `SafeStopLatch::trip` keeps the first trip, and a fault reaches people only as a latch's reason.

**Fix:** None yet. To try: report the standing faults beside the signals.

**Test:** `tests/open_bugs/device/a_fault_at_a_stopped_turbine_shows_nowhere.py`.

**Cost:** none
