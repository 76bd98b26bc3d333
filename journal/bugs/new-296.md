# NEW-296: A report that was held up for less than 40 cycles is shown for 40 cycles more

**State:** open, not reached

**Found by:** the promise check.

**Showed:** Reports were held up for 0.3 s, and then the link failed. The gateway showed a turbine's order to run for over 0.4 s after a saved stop.
That breaks S1 and S3, by 40 cycles at most. It is left of [NEW-283](new-283.md).

**Cause:** A report that is taken is dated by its arrival.

**Fix:** None beyond that one. A round trip does not say which way was slow. Dated by the whole of it, a latched stop could seem to have been known
before a restart that in fact came first, and that restart would release it.

**Test:** `tests/bugs/promises/repro/slightly_late_reports_are_shown_for_too_long.py`, as an expected failure.

**Cost:** None.
