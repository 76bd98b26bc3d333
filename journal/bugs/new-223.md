# NEW-223: `tidal check` calls a stop needless that replaces one which is still in force

**State:** fixed

**Found by:** a campaign of fresh seeds.

**Showed:** Seed 1882815525290253 broke P4. The plant had crashed while all three replicas slept, and came back with a stop that they knew to be released.
A newer one could have been lost, so they replaced it, as [KNOWN-3](known-3.md) says.

**Cause:** The checker looked for a fault in every cycle since the last command, unless the first stop had ended earlier. Under that stop no command was due.

**Fix:** If the first stop had latched before it, the new one is judged by its own cycle, like one that follows a lost stop. It is still needless once the plant and the unit are overdue.

**Test:** `P4AfterALostStop.ExcusesOneThatReplacesAKeptStop…`, `ExcusesNoneThatReplacesAKeptStop…` and `ExcusesNothingByAnOlderStop…`.

**Cost:** none
