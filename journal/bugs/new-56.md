# NEW-56: A restarted turbine latches a new stop if one replica cannot tell whether it had one, and another has lost its disk

**State:** open, not reached

**Showed:** Seed 3529561868342506, with bad disks at the plant, breaks P4: "stopped, with at most one replica lost". The turbine had
lost a latched stop with its plant, so it had to stay stopped. But it gets a new stop, of cycle 360845, instead of that of cycle 360686.

**Cause:** Replica 2 last saw the stop before it latched, so it abstains when the turbine restarts without one
([KNOWN-3](known-3.md)). The other two have the unit's copy of the stop, but replica 0 then loses its disk, and replica 1 is cut off. Replica 1
returns three cycles before replica 2 asks for a stop. It cannot take over, because a replica that abstains promises nothing. And it does not
offer the stop back by itself, because the unit has a copy. The checker does not count a replica that abstains as lost.
If replica 0 keeps its disk, the old stop comes back and every promise holds.

**Fix:** None yet. A replica could also offer back the unit's copy, without a majority. But then one with an old state would bring back a
released stop more often ([NEW-55](new-55.md)).

**Test:** `tests/bugs/sim/repro/abstaining_replica_and_an_empty_disk_latch_a_new_stop.sh`, as an expected failure.

**Cost:** none
