# DRIVE-1: A pitch drive that lags loses most of its speed, and the rotor overspeeds

**State:** fixed

**Found by:** a trial of the product as a commissioning engineer would use it, with OpenFAST behind a mock PLC.

**Showed:** With a drive of 0.5 Hz, a gust from 2.0 to 2.9 m/s in 2 s gave 861 kW under a limit of 500, and an overspeed trip. With 1 Hz it gave 789 kW. At cut-out, feathering took 35 s in place of 9.

**Cause:** The shipped law and a library's limiter kept their demand within 1° of the reading. A drive that lags by 0.45 s then moves at 2°/s.

**Fix:** Both move on from their own last demand, and lead the drive by its rated lag. [The design](../pitch-loop.md).

**Test:** `WithEachDrive.AGustBreaksNoLimit`, `WithEachDrive.ACutOutFeathersAtTheFullRate`, and `tests/openfast/figures_test.py` on OpenFAST's rotor.

**Cost:** A site must state `pitch_bandwidth_hz`. The rotor may run faster in a gust before the generator helps.
