# WARDEN-5: A gateway whose clock is outvoted reports no energy for today

**State:** fixed

**Found by:** an independent test of recent fixes to the gateways and clients.

**Showed:** Gateway 0's wall clock was stepped back by an hour. Gateway 1 outvoted it, as docs/energy.md says, so the energy was booked to the right time. But gateway 0's report of today had `energy_kwh: null` and no coverage, while gateway 1 had 9.7 kWh after 70 s. A step forward by a day did the same. A report lacks the last hour for as long as the clock is wrong, and does not say so, which breaks E1. It showed in 3 runs of 3. No fix caused it, but that of [LISTED-16](listed-16.md) misses it. In two runs of two, a restart of gateway 1 for 3 s also ended the outvoting: gateway 0 followed its wrong clock at once, and kept to it after the other's return.

**Cause:** `EnergyRoutes::get_report` in src/gateway/energy/routes.cpp ends the report at `loop_.utc()`, and not at the recorder's time. `EnergyRecorder::follow_wall_clock` lets the step's minute run on while it is outvoted, so any moment without the other gateway is enough.

**Fix:** A report goes by the time that the recorder believes. A step's minute begins only when the other gateway stops outvoting it, and a clock votes only if it was heard in the last two seconds.

**Test:** `EnergyReport.AGatewayWhoseClockIsOutvotedReportsAllOfTodayThoughTheOtherRestarts`.

**Cost:** A report follows a clock that is set only after a minute. If the other gateway is away for longer than that, the wrong clock is followed: see [LISTED-16](listed-16.md).
