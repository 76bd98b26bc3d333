# CORE-1: After the plant loses its disk, a saved stop is ignored

**State:** fixed

**Found by:** the audit.

**Showed:** After a power cut that cost the plant its disk, a turbine that was saved as stopped made
500 kW, and a second stop was `saved` and did nothing. With a later generation on its disks, the
unit decided nothing for an hour.

**Cause:** A unit that boots late takes its time from those that run already. That lay before the
cycles on its own disks, so its newest orders were still pending.

**Fix:** A cold start never begins before anything on a member's disk or in the turbine's feedback.
If that is over 20 cycles ahead, the proposer sends `Leap`, and all four clocks step there together.

**Test:** `AUnit.LeapsPastItsDisksSoThatASavedStopIsInForce`, `AUnit.TakesNoLeapWhileItDecides`.

**Cost:** A new message in format 11. A unit that leaps starts about 0.1 s later, and keeps a time
of its own until the next start of the whole array.

**Attacked:** A forced cold start that had to leap lost its order to force, which expired in the
leap; the order now outlasts it (`AUnit.KeepsTheOrderToForceItsColdStartThroughALeap`). About 3,000
random runs with power cuts, old and empty disks, moves, clock steps and both formats showed nothing
else.
