# PANEL-4: A host that resumes from a stall raises "running out of CPU"

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** It showed in three tries of seven.

**Cause:** A lane measures its load over 0.5 s. The period with the stall and the one in which it catches up together last as long as the on-delay of 1 s.

**Fix:** A host's load is not judged in the first 2 s after it was lost.

**Test:** `Headroom.AHostThatResumesFromAStallRaisesNoneUnlessItStaysBusy`.

**Cost:** A host that returns overloaded raises the alarm after 3 s, not 1 s.
