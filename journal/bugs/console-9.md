# CONSOLE-9: On a phone's Turbine page, a failed stop shows nothing in view

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** With Stop in the middle of the screen, the outcome lay below its edge, and the turbine's name had scrolled away. A refused Run is hidden likewise. By T5 the console shows each change's outcome.

**Cause:** The page shows outcomes only under Events.

**Fix:** A change that fails while its entry is out of sight raises a warning that names its turbines.

**Test:** `console/test/reach.test.ts`.

**Cost:** none
