# NEW-154: A gateway that is cut off gives the audit trail and the logbook as if they were complete

**State:** fixed

**Found by:** following up a lead.

**Showed:** Of two gateways that were cut apart, one took an entry for the logbook. The other answered 200 without it, for the logbook
and for the trail.

**Cause:** Either of two gateways must answer alone, and its answer had no way to say what it could not know.

**Fix:** Both lists name the gateways that this one does not reach or has not caught up with, as `may_lack_entries_of`. The console and the
command line say so.

**Test:** `TheLogbook.AndTheTrailAreNeverShownAsCompleteWhileTheyLackAnothersEntry`, and "says that the logbook and the trail may
lack…" in `console/test/shift.test.ts`.

**Cost:** none. A gateway takes about a second to see that another is gone.
