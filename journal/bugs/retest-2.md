# RETEST-2: An abandoned confirmation switches the law after a later one kept it

**State:** fixed

**Found by:** an independent test of the fixes to deadlines, on real processes.

**Showed:** A unit was held, as its disks were older than a switch of law. Gateway 0's frames to the hosts were lost for a moment. An engineer confirmed there, closed after 0.2 s, and confirmed at gateway 1 with `"keep": "present"`, leaving gateway 0 out. The answer was `confirmed`. The link healed, and the unit switched to the declined law. By docs/api.md only a stop or a lock outlasts its sender, and B10 allows no wrong answer.

**Cause:** `Confirmations::retake_law` in src/gateway/locks/confirmations.cpp begins its job without the call's deadline, so it goes on sending. No fix caused it: 3bddfc9d, which has no `keep`, also switches the law after the sender has left. The fix of [DEADLINE-4](deadline-4.md) missed it. By the code, retaken parameters and the confirmation itself do not look for their sender either.

**Fix:** A confirmation ends when its sender leaves, and so do the law and the parameters that it retakes. A retaken law also names the round of the hold, so a copy that is still on its way does nothing after another confirmation.

**Test:** `AColdStart.GetsNoLawBackOnceTheConfirmationsSenderHasLeft`, `AColdStart.IsNotConfirmedOnceTheSenderHasLeft` and `AWaitingOrder.ToRetakeALawCountsOnlyUntilTheNextConfirmation`.

**Cost:** A client must keep its connection open until a confirmation is answered.
