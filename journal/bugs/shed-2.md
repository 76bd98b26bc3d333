# SHED-2: Lanes that share a full core leave Linux less time than it demands

**State:** open, tried

**Found by:** a trace of the scheduler, while fixing [SHED-1](shed-1.md).

**Showed:** With six lanes on an overloaded core, other threads got 3.3% of it before that fix, and about 3% after. By default Linux stops all real-time threads of a core that leave less than 5%, so even the lowest turbines would miss a cycle or two each second. That would break P21. The machine that was traced has that limit turned off, so the missed cycles were not seen.

**Cause:** A lane rests for the end of each cycle only if it has itself been behind for three (src/core/link/lane_schedule.cpp). Meanwhile any other lane of the core runs on.

**Fix:** None. A rest of a tenth of each cycle, in place of a sixteenth, left 2.4%, and was taken out. To try: let a lane that rests tell the others to, through `WaitingLanes`.

**Test:** `tests/open_bugs/stress/lanes_on_a_full_core_leave_the_kernel_too_little.py`.

**Cost:** none
