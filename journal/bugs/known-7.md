# KNOWN-7: `tidal check` passes a run that lost saved setpoints

**State:** fixed

**Found by:** the audit.

**Showed:** With the store's sync taken out, a power cut left units blocked for good, and P3 was "held". So was a run whose actuator ignored a saved restart.

**Cause:** A loss was looked for only in a later generation, and a blocked unit has none. One rightful stop excused every cycle after it.

**Fix:** P3 is broken if a unit has decided nothing for 6 s after its last fault, as the run ends, unless two of its disks were destroyed. It is also broken if a timely majority command under a restart's revision leaves that stop in force.

**Test:** `FalsePasses.AUnitThatNeverColdStartsThoughItsDisksAreSound`, `FalsePasses.ASavedRestartThatTheActuatorIgnores`.

**Cost:** none

**Attacked:** Only read, apart from sound and cut records: a simulated power cut passed, and a drill whose nodes' records were cut
short failed P3. By reading, two disks destroyed at any two times of a run excuse a unit that never decides again.
