# NEW-283: Reports that the network has held up are shown as current

**State:** open, not reached

**Found by:** the promise check.

**Showed:** What the hosts sent to one gateway was held up for 5 s, and then arrived in order. That gateway showed a turbine as
generating, with values 52 ms old, 5 s after a saved stop. That breaks S1 and S3.

**Cause:** A report is dated by its arrival. A prompt replica overrules a slow one, which does not help when all three are late.

**Fix:** None. Each frame echoes one of the gateway's own, which could bound its age. A mistake there would make every turbine stale.

**Test:** `tests/bugs/promises/repro/late_reports_are_shown_as_current.py`, as an expected failure.

**Cost:** None.
