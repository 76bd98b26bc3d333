# CLIENTS-11: A cut-off gateway's metrics give the farm 0 W

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** It gave `tidal_power_watts 0` while the farm made 2 MW. T7 promises a gap in a graph, and never a flat line.

**Cause:** src/gateway/monitoring/metrics.cpp sums over no turbines. `tidal_power_limit_watts` does the same.

**Fix:** None yet. To try: leave the series out if no turbine is measured.

**Test:** `tests/open_bugs/clients/metrics_give_zero_power_for_a_farm_that_is_not_heard.py`.

**Cost:** none
