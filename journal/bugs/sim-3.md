# SIM-3: One fast clock keeps the entire array from starting after a power cut

**State:** fixed

**Found by:** the audit.

**Showed:** One oscillator ran 5% fast, and the site lost its power. No clock ever left the cold state, and no turbine was commanded again.

**Cause:** Cold clocks step to the latest that they can read. Both ways out of that phase needed consecutive cycles with no clock ahead, so the fast clock reset the timeout in every cycle.

**Fix:** The timeout counts every cycle in which a replica can read its turbine, settled or not. The replica has then stepped past that turbine's saved guess, which is what keeps cycles from being used twice. Afterwards the fast clock is one faulty clock among four.

**Test:** `UnitClocks.LeaveTheColdStateThoughOneKeepsRunningAhead`, with a planted bug.

**Cost:** With such a clock, the start takes the full 3 s, and units may begin a few milliseconds apart.

**Attacked:** Clocks from 8% slow to 10% fast at a leader, a follower, a turbine, a whole host and
two units at once; one that kept jumping; 10% loss; a second power cut as the timeout ran out. In 34
runs only units with a faulty clock of their own stayed uncommanded.
