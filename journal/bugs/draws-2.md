# DRAWS-2: A unit is blocked for lost setpoints where the checker counts one lost replica

**State:** open, not reached

**Found by:** a campaign of fresh seeds, in seed 3564333747405832.

**Showed:** Just after a cold start from revision 18, the unit was blocked as `setpoints_lost` for 577 cycles, until a start was forced from revision 6. The checker reports P4.

**Cause:** Not traced. Either the block is needless, or the checker miscounts the disks that were lost.

**Fix:** None yet.

**Test:** `tests/open_bugs/scenarios/unit-is-blocked-where-one-loss-is-counted.toml`. A change to the protocol changes what its seed does.

**Cost:** none
