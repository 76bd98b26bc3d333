# LISTED-29: A process that hangs before its first answer is never killed

**State:** fixed

**Found by:** a review of the project's own record ([communication-controller](../communication-controller.md)). It has been reproduced.

**Showed:** A replica that hung at its host's start, or just after an earlier hang, was still hung after 40 s. That breaks G1 and P19.

**Cause:** src/site/supervisor/hang_watch.cpp watches a process only once it has answered.

**Fix:** `StartTimer` follows each replica and communication controller from every start to its first progress. A plain deadline would kill a start that is slow among 1,200 others. So it counts only polls at which the process is asleep or stopped, and the CPU time that it has used: ten seconds of either is a hang. Each start that is killed doubles that for the next.

**Test:** `ControllerWatch.KillsAControllerThatHangsAsItStartsAndOneThatHangsLater` and `StartTimer.RingsForEachStartThatSleepsOrSpinsAndNotForOneThatAwaitsACoreOrADisk`.

**Cost:** Four reads of /proc a second for each process that is starting. One that waits for a hung disk is left waiting, as its successor would wait too.
