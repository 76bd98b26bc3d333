# NEW-252: Former hosts cold-start without the spares that hold a saved stop, if every witness of the moves has lost its disk

**State:** open, not reached

**Found by:** a tester of the core.

**Showed:** Two hosts died in turn, the second with its disk, and two spares took over. A stop was saved. A power cut then took the disks of the third host and of
the plant, and the two repaired hosts booted six seconds before the spares. The turbine ran at revision 0, and the spares removed their stores. That breaks P3 and P11.

**Cause:** A move is saved by the two replicas that stay and by the turbine, and all three copies of the first were lost. The gateways keep assignments only in
memory ([CORE-13](core-13.md)). The spares' own came too late, as a unit that is deciding outdates a rival ([CORE-14](core-14.md)).

**Fix:** None was built. The gateways could save each assignment and teach it after their restart. That loses the race if the hosts boot first, and an old
ledger would teach an assignment from a history that was given up. Or they could confirm no locks for a unit that has gone back to other hosts. That keeps the turbine
stopped, but needs an engineer after a restore too. Until then, start the spares with the other hosts.

**Test:** `tests/bugs/promises/repro/former_hosts_cold_start_without_two_spares_that_have_a_stop.py`, as an expected failure.

**Cost:** none
