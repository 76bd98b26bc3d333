# LIBRARY-10: The way back from ROSCO breaks the export limit

**State:** fixed

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** Eight turbines in a storm, under a limit of 600 kW, were switched together to `pitch_and_brake`. The farm reached 1,614 kW, and its 10 s mean was 2.9% over. X2 allows 0.5%.

**Cause:** Curtailed libraries are held at up to 110% speed (src/core/law/library_law.cpp). The shipped law adds torque above 104%, whatever its cap.

**Fix:** From format 13 the shipped law takes over a fast rotor without that torque. Pitch slows it, and the speed at which torque sets in follows it down. The same farm now reaches 630 kW, and its 10 s mean stays 0.46% under the limit. [The design](../format-13.md).

**Test:** `LibraryLaw.HandsACurtailedRotorBackWithinItsPowerLimit`.

**Cost:** For some seconds after a switch, the generator catches a gust only from up to 112% of rated speed, as under a library.
