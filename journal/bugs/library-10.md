# LIBRARY-10: The way back from ROSCO breaks the export limit

**State:** open, not reached

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** Eight turbines in a storm, under a limit of 600 kW, were switched together to `pitch_and_brake`. The farm reached 1,614 kW, and its 10 s mean was 2.9% over. X2 allows 0.5%.

**Cause:** Curtailed libraries are held at up to 110% speed (src/core/law/library_law.cpp). The shipped law adds torque above 104%, whatever its cap.

**Fix:** None yet. To try: slow the rotor by pitch first.

**Test:** `tests/open_bugs/library/way_back_from_rosco_breaks_the_export_limit.py`.

**Cost:** none
