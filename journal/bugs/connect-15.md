# CONNECT-15: Modbus gives a switched-off turbine a nonzero `SetRun`, with good quality

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** After a unit lost two replicas, `SetRun` was 0x8000 and the limit 3,276.8 kW, with Q = 1. By M2 a setpoint is 0x8000 only while Q is 0.

**Cause:** src/gateway/modbus/register_map.cpp sets Q before it leaves the setpoints out.

**Fix:** None yet. To try: set Q only once the setpoints are known.

**Test:** `tests/open_bugs/record/modbus_gives_a_stopped_turbine_a_nonzero_run_with_good_quality.py`.

**Cost:** none
