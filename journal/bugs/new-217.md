# NEW-217: An old acknowledgement covers a later fault if the only gateway that saw all well had not raised the alarm, and restarts

**State:** open, not reached

**Found by:** review

**Showed:** One gateway raised an alarm, and lost its link to that unit. The other started, saw all well for 12 s, and was restarted.
A second fault then raised no new alarm, though a gateway was up throughout. That breaks A3, and is left of [NEW-194](new-194.md).

**Cause:** A gateway writes a clear only for an alarm that it has raised. Otherwise what it saw is only in its memory.

**Fix:** None. It could write that it has seen all well. But a gateway also sees all well during a fault that only others can see, such
as its own lost link, and the next to raise that alarm would then make a second of one fault, as in [NEW-208](new-208.md).

**Test:** `tests/bugs/promises/repro/gateway_that_never_raised_an_alarm_forgets_that_its_fault_had_ended.py`, as an expected failure.

**Cost:** None.
