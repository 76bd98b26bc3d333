# LIBRARY-8: There is no switch back from a library that two hosts lack

**State:** fixed

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** After a cold start, the two hosts without the files form the unit, and the sound one stays `joining`. The switch is refused, and the message blames that host. docs/control-law.md says to switch back after `missing`.

**Cause:** The digest and the checkpoint covered the law's state at a replica that had the law, even while the unit was not running it. So that replica could not join.

**Fix:** From format 13 a law that is `missing` has no part in either, and any replica may follow the log.

**Test:** `AUnitWithALibrary.ThatTwoHostsLackCanBeSwitchedBack`.

**Cost:** A restart without a switch tries the law again. The replica that has it is then outvoted, and joins anew.
