# LISTED-40: Libraries that hang together cost their neighbours one or two cycles

**State:** open, tried

**Found by:** a review of the project's own record ([libraries-in-service](../libraries-in-service.md)). It rests on that record, and has not been reproduced since.

**Showed:** That showed in four runs of eight. By D4 and P20 a library stops only its own turbines.

**Cause:** Most calls had no timer, so a hang was found only at the kernel's next tick.

**Fix:** Every call has a timer again, as for [LIBRARY-5](library-5.md). With that, the earlier drills missed no cycle. They were not repeated. It stays open until they are.

**Test:** None yet. What remains was found by reading. For the rest: `Library.GivesWayToTheReplicasIfACallOrTheSearchForItsChangesIsSlow`.

**Cost:** Two system calls for each call of a library, which cost about as much as ROSCO's step.
