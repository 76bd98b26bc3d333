# CLIENTS-11: A cut-off gateway's metrics give the farm 0 W

**State:** fixed

**Found by:** an independent test of the clients and connectors, on real processes.

**Showed:** `tidal_power_watts` was 0 while the farm made 2 MW.

**Cause:** A sum over no turbine was given as a value.

**Fix:** That series and `tidal_power_limit_watts` are left out while no turbine is measured.

**Test:** `TheShownPower.IsLeftOutOfTheMetricsWhileNoTurbineIsHeard`.

**Cost:** none
