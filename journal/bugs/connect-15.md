# CONNECT-15: Modbus gives a switched-off turbine a nonzero `SetRun`, with good quality

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** After a unit lost two replicas, `SetRun` was 0x8000 and the limit 3,276.8 kW, with Q = 1. By M2 a setpoint is 0x8000 only while Q is 0.

**Cause:** src/gateway/modbus/register_map.cpp sets Q before it leaves the setpoints out.

**Fix:** Q is 1 only if every measurement and setpoint is known. The array's totals and `TIDL_NumStale` go by the same rule.

**Test:** `ModbusDevice.DoesNotCallABlockGoodWhoseSetpointsAreUnknown`.

**Cost:** Modbus gives no measurements of a turbine whose setpoints are unknown.
