# LISTED-50: With stations, and one replica and one network out, a turbine misses single cycles

**State:** open, not reached

**Found by:** a review of the project's own record ([promise-check-runs](../promise-check-runs.md)). It rests on that record, and has not been reproduced since.

**Showed:** `promises_test.py --mix redundant --turbines 24 --turbines-per-station 12` showed it with seeds 240807, 240823 and 250903, twice with no stall near. That breaks P18 and N1.

**Cause:** Not traced. Frames that wait in the packer are suspected.

**Fix:** None yet. To try: trace it with lanes that record their lateness.

**Test:** None yet. It does not show at will.

**Cost:** none
