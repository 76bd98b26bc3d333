# PRESS-4: An audit entry without a cycle gives a limit an unknown author

**State:** fixed

**Found by:** an independent test of the clients' record, under faults.

**Showed:** A gateway that had heard no unit wrote entries with no cycle. A retry of an older order followed one, and the next gateway to restart wrote `limit.found` for a limit that the trail had. That breaks C5.

**Cause:** A missing cycle counted as 0, which ended the search.

**Fix:** As [TALLY-3](tally-3.md). Nothing but the end of the trail now ends a search with a finding.

**Test:** `TheSearchForAuthors.FindsAStopOrLimitIfAndOnlyIfItsEntryWasLost`.

**Cost:** A finding waits until the whole trail has been read.
