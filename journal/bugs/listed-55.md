# LISTED-55: A drill accuses replicas that it has not yet paused

**State:** fixed

**Found by:** a full CI run, in `Faults.WithRideThroughOffTheSamePauseLatchesEveryTurbine/real`.

**Showed:** P6 found 40 commands "without a majority". With the 13th of 24 signals held up for 50 ms, a drill of 8 turbines gave 15 such breaches.

**Cause:** The judge was wrong, and the system right. A fault is dated from before its first signal until after its last, and the checker allowed one cycle for sending them.

**Fix:** A drill also records when the last signal had been sent, and when it began to undo the fault. The whole span still excuses, but only the time between those two accuses. The same drill now passes. [The options](../drills-under-steal.md#a-pause-that-is-recorded-too-early).

**Test:** `P6WithSlowSignals.BelievesAMajorityWhileSignalsAreBeingSent`, and its two siblings, which demand a breach in the very next cycle at either end.

**Cost:** Two more records for each fault of a node in a drill. No encoding changes.
