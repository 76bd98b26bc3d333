# FRAMES-2: After any past move, one disk that cannot sync blocks the cold start

**State:** open, not reached

**Found by:** an independent test of late frames and failing disks, on real processes.

**Showed:** A site had once drained a host to its spare. With another host's syncs failing, an orderly restart left every turbine held: "A replica is missing", though all three were up. By P12 one disk stops no turbine.

**Cause:** src/core/unit/base_search.cpp reports no disk until `has_saved_assignment`. After a start, that holds only for an assignment that never changed, or after a new sync.

**Fix:** None yet. To try: let the store show that its assignment was synced, and name the disk as the reason.

**Test:** `tests/open_bugs/frames/one_failing_disk_blocks_a_start_after_any_past_drain.py`.

**Cost:** none
