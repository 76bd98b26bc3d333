# TOLL-1: 400 turbines under ROSCO, which 3bddfc9d nearly carried, now stop without any fault

**State:** open, tried

**Found by:** [drills of both builds in turn](../cost-of-the-fixes.md), on 32-core VMs.

**Showed:** In three quiet drills of 8 s they made 36, 98 and 43 stops. 3bddfc9d made none in its three. With 300 turbines, four drills of six had 1 to 5 stops, against one of six. That breaks P4. It is part of [ROSCO-1](rosco-1.md), and fixes caused it.

**Cause:** Controllers take about a quarter more CPU under ROSCO, and their lanes shed turbines. Three fixes account for it: the timer of each call ([LIBRARY-5](library-5.md), [LISTED-40](listed-40.md)), the check of the state before each call ([LISTED-3](listed-3.md)), and random addresses ([LISTED-26](listed-26.md)). Without all three the controllers took 10.8 cores for 300 turbines, against 12.9 with them and 10.5 for 3bddfc9d.

**Fix:** None. Starting the timer only after the check of a small state saved 4% with 300 turbines, and no stops with 400. It let a slow library hold its core for longer, so it was taken out. A head start of 500 µs saved 12%, but LIBRARY-5's library of 0.4 ms would never be paused. Each of the three fixes ends a wrong command, another turbine's stop or a weakness against attack, so they stay. [A group shares one host and one timer](../one-host-for-a-group.md), which avoids the cost, but groups of one still pay it: a drill on a very busy machine latched 70.

**Test:** `tests/open_bugs/drills/calm-rosco.toml`. It needs 32 cores, so CI does not run it.

**Cost:** none
