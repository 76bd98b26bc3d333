# DEVICE-6: A stuck power reading was shown and booked while parked

**State:** fixed

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** A turbine that was parked as "power is stuck" showed 480 kW as good, and its meter ran.

**Cause:** The rule was suspended under the brake, and the alarm drained though the value never moved.

**Fix:** A stuck input stays so until it moves, unless a parked turbine would show that value. One that stands far above rest while parked is stuck, which finds it again after a restart of the plant.

**Test:** `ARestartMovesNothingAndNothingIsBookedWhileASensorIsFrozen` in `tests/actuator/bad_readings_test.cpp`.

**Cost:** As with any stuck input, finding it takes time: 4 s after a start of the plant. A power sensor with an unchanging offset above 2% of rated latches a stop.
