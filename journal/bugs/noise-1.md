# NOISE-1: One slow replica stops a turbine, where a dead one costs at most a cycle

**State:** fixed

**Found by:** the audit.

**Showed:** One replica is up to 12 ms late, and the other two 1.9 ms, which a drill calls on time. A search in virtual time finds three missed cycles in a row, and stops.

**Cause:** A slow replica could win a promise in every cycle, which silences the working leader, and not use it. And a Prepare was answered from 2.75 ms into the cycle, though a leader's wake is rounded up to a tick, so that one that is under two slots late may propose at 3.5 ms.

**Fix:** A peer that was promised in the last three cycles, and has not proposed since, is promised again only in the last takeover slot. Any replica but the designated leader is promised from 3.625 ms. Both only delay a promise, which the models allow. The search now finds at most two misses in a row, and no stop.

**Test:** `Replica.APromiseThatGoesUnusedCostsItsReceiverItsTurn` and `Replica.ALeaderThatIsUnderTwoSlotsLateIsNotDeposed`, each with a planted bug. The new rule gave two older bugs a way out of their tests, so those of `member-left-behind-blocks-its-unit` and `members-of-two-generations-wait-for-ever` each have a further case that closes it.

**Cost:** A takeover from a dead leader ends about 0.6 ms later. After a lost Promise, the next takeover falls to the other replica, two slots later.

**Attacked:** 400 runs with one replica stalled for up to 80% of the time, or behind links up to 8 ms slow, kept every promise.
