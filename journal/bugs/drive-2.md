# DRIVE-2: The shipped law swings the blades for ever in steady flow, with any drive that lags

**State:** fixed

**Found by:** a trial of the product as a commissioning engineer would use it, with OpenFAST behind a mock PLC.

**Showed:** In 2.5 m/s the pitch travelled 1.3 to 3.4°/s, with drives of 0.5, 1 and 2 Hz. The lowest gains that could be tuned did not cure the slowest drive.

**Cause:** The gains put the loop's crossover near 10 rad/s, which only a drive without lag can follow. The simulated rotor had such a drive.

**Fix:** The drive's bandwidth is a rating, which the simulated rotor and the gains follow. [The design](../pitch-loop.md).

**Test:** `WithEachDrive.TheBladesComeToRestInAnySteadyFlow`, `WithEachDrive.NoCornerOfTheGainsTripsInAStormOrSwingsInSteadyFlow` and `tests/openfast/figures_test.py`.

**Cost:** With a slow drive the speed is held less tightly. ROSCO's hunting at rated flow remains, since it hunts alone too ([the measurements](../openfast-loop.md)).
