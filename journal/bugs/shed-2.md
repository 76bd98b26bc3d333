# SHED-2: Lanes that share a full core leave Linux less time than it demands

**State:** open, tried

**Found by:** a trace of the scheduler, while fixing [SHED-1](shed-1.md).

**Showed:** With six lanes on an overloaded core, other threads got 3.3% of it before that fix, and about 3% after. By default Linux stops all real-time threads of a core that leave less than 5%, so even the lowest turbines would miss a cycle or two each second. That would break P21. The machine that was traced has that limit turned off, so the missed cycles were not seen.

**Cause:** A lane rests for the end of each cycle only if it has itself been behind for three (src/core/link/lane_schedule.cpp). Meanwhile any other lane of the core runs on.

**Fix:** In part. A lane that must rest tells the others of its core, through `WaitingLanes`, and they rest with it. With 290 turbines on hosts of one core, real-time threads took 98.2% of the core before, and 91.0, 90.9 and 92.7% after. With 170, 200, 230 and 260 they took 60, 70, 90 and 92%. Earlier, a rest of a tenth of each cycle, in place of a sixteenth, had left 2.4%, and was taken out.

What remains is a core that is 95 to 100% busy while all its lanes keep up, so that none rests. That shows only in virtual time: real work varies, and no run above stayed in that band. To end it, the lanes would have to account for their core's idle time in every turn, and shed turbines that they can now serve where Linux's limit is off.

**Test:** `LanesOnOneCore.DISABLED_LeaveATwentiethOfItIdleThoughTheyJustKeepUp` shows what remains. `LanesOnOneCore.LeaveATwentiethOfItIdleThoughOnlyOneIsBehind` guards the rest.

**Cost:** On a core with a lane that stays behind, even the lowest turbines may wait out the rest, a sixteenth of a cycle and up to a slot more. The time that Linux gets is taken from the highest.
