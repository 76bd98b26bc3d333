# SHOAL-2: A large group with many signals, or on a slow link, latches stops that the ride-through should cover

**State:** open, tried

**Found by:** an independent test of groups in the simulator.

**Showed:** A group of 50 with 64 inputs was cut off from its controllers for 420 ms, and 28 turbines latched. None did after 400 ms, or in groups of one.
With the standard signals on a link of 17 Mbit/s, where the plan asks for 14.4, a cut of 450 ms latched 30, and one of 400 ms none.
With 64 inputs even a group of one latches after 450 ms, as it does at 2826b930.

**Cause:** A replica votes again only once it has stepped every entry that it missed. The turbines of a group share one link for those entries, so the last of them catches up after its 500 ms have passed.

**Fix:** In part. Turbines that get no commands may spend the credit that their link left unused, as fast as the network delivers. With the standard signals and a fast link, a cut of 450 ms then latches none of 50, where it latched 20.
They now begin to do so in their first cycle, but the case still latches some turbines with five seeds of six.
See [the budgets](../link-budgets.md), and [what else was tried](../one-frame.md#long-outages-of-a-large-group).

**Test:** `tests/open_bugs/scenarios/ride-through-with-many-signals.toml`.

**Cost:** none
