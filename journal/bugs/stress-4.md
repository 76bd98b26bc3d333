# STRESS-4: Every step of a plant's wall clock costs all its turbines a cycle

**State:** fixed

**Found by:** an independent test of lanes, networks and clock sources.

**Showed:** Each step of 50 µs cost each of 24 turbines a command, though all votes were on time. docs/timing.md allows any time daemon.

**Cause:** After a step over 2 µs, src/os/sockets.cpp dated waiting datagrams "now". A station reads its votes once the next cycle has begun, so it refused them all.

**Fix:** Each stamp is converted by the lead before it and the one after it, and the later result holds unless it is yet to come. So no vote seems earlier than it was. The same case then missed no cycle.

**Test:** `AStamp.IsNeverDatedEarlyNorLateByMoreThanAStepOfTheWallClock`.

**Cost:** Nothing tells whether a stamp is from before a small step or after it. So a step of under a cycle can make a vote seem later by its size.
