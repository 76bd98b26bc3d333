# SIM-4, PROMISES-14: A replica proposes, votes and commands while far out of bound

**State:** fixed

**Found by:** the audit.

**Showed:** A clock jumped by 1.2 ms behind slow links, and its replica acted for 162 ms more. A replica that came back from a cut voted 1.1 ms from the rest of its unit. Seed 7180270105020140 broke P5 in the same way after a move.

**Cause:** A narrow reading counted as proof for up to 25 cycles. A wide reading never contradicted it, and any frame revived it after a silence.

**Fix:** Besides its proof, a replica needs a reading from the last two cycles that puts it within twice the bound of some clock of its unit. A clock that has jumped further, or has been left behind, can get none. The lack of such a reading only silences the replica and does not make it step, so a stall of the whole machine costs no further cycle. A reading is also dropped once its clock has been silent for 15 cycles.

**Test:** `UnitClocks.AClockThatJumpsBehindSlowLinksIsUnsynchronizedWithinThreeCycles` and `UnitClocks.FramesWithoutAReadingDoNotReviveOldOnes`, each with a planted bug.

**Cost:** A replica that hears nobody, or only over links slower than twice the bound, is unsynchronized after two cycles, where it took up to 15.

**Attacked:** On a real site, one host's clock at a time was stepped by 0.6 ms to 2 s, either way, and back; no cycle was missed
in a quiet run, and at most 10 in one on overloaded cores. Slow links were not tried, and a site's records do not show how far a
clock was out.
