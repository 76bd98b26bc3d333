# LEAD-1: Two replicas that have both lost their unit's lead can confirm it to each other

**State:** open, tried

**Found by:** seed 5896 of the simulator's campaign, at def53e7d.

**Showed:** Two replicas restarted together from old disks, in a unit that had leapt an hour. One called itself synchronized for a few cycles while it was an hour behind its unit, which breaks P5.
Its votes named old cycles, so the turbine obeyed none of them.

**Cause:** Until a replica has read a row of its turbine, a peer's row with the same lead confirms that lead (core/group/lead_proof.hpp). That peer had just started too, and knew no better.

**Fix:** In part. A peer whose clock is cold confirms nothing. Two that both have the time from other groups, and hear neither their turbine nor the third replica, could still agree on a lost lead.

**Test:** None yet. The seed shows it only with the timing of that commit, and the remaining order of events has not been seen.

**Cost:** none
