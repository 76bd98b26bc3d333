# SHED-2: Lanes that share a full core leave Linux less time than it demands

**State:** fixed

**Found by:** a trace of the scheduler, while fixing [SHED-1](shed-1.md).

**Showed:** With six lanes on an overloaded core, other threads got 3.3% of it before that fix, and about 3% after. By default Linux stops all real-time threads of a core that leave less than 5%, so even the lowest turbines would miss a cycle or two each second. That would break P21. The machine that was traced has that limit turned off, so the missed cycles were not seen.

**Cause:** A lane rests for the end of each cycle only if it has itself been behind for three (src/core/link/lane_schedule.cpp). Meanwhile any other lane of the core runs on.

**Fix:** Lanes that rested together mended most of it, but not a core whose lanes all just kept up. [Lanes are gone](../direct-sockets.md). The supervisor now adds up its controllers' CPU time, and those beyond nine tenths of their cores run as ordinary threads (src/site/supervisor/cpu_budget.cpp). It does not count a library's time, or the controllers of another supervisor on the same cores.

**Test:** `CpuBudget.LeavesLinuxItsTwentiethThoughAllControllersJustKeepUp`, in place of the two tests of `LanesOnOneCore`.

**Cost:** A host sheds from 90% of its cores, even where Linux's limit is off.
