# LISTED-58: At 5% of steal time, real-time tests excuse every breach of service

**State:** open, tried

**Found by:** a review of the project's own record ([NOISE-3](noise-3.md), [drills-under-steal](../drills-under-steal.md)). It has been reproduced, as far as its test goes.

**Showed:** Each becomes a skip, whatever its cause, and one full CI run skipped 11. At 2 to 5%, or in a stall of 0.4 s, tests fail by chance. That hides breaches of P4 and P7.

**Cause:** `tidal check` judged the whole run by its steal time, and so does tests/system/judge/verdict.py.

**Fix:** In part. `tidal check` no longer excuses a breach by the run's steal time. Under heavy steal it leaves out only the cycles within half a second after time was withheld from a core of their own unit. A run that falls short, with under half of its cycles left, is not judged, and exits with 77 ([stalls-and-shedding](../stalls-and-shedding.md)). The audits' judge still excuses the whole run, and so do a drill's demands on counts for the whole run, once any cycle is left out.

**Test:** `tests/open_bugs/stress/steal_elsewhere_excuses_an_audits_gap.py` shows what remains. `LateNodes.AreNotPutDownToStealThatMissedTheirCoresOrTheirCycles` and `LateNodes.LeaveARunUnjudgedIfServiceFellShortAndMostWereWithheld` guard the rest.

**Cost:** A drill whose gaps only stalls excuse, on a machine that left little to judge, used to pass and is now skipped.
