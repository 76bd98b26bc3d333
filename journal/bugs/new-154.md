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

**Attacked:** Entries were written at one real gateway and read at the other, with the link cut in each direction and in both, with the reader paused
or on a slow or empty disk, with the writer's disk failing, and once among three. Every 200 that lacked an answered entry named the other gateway, but
for the first 1.2 s of a cut, which is the documented cost. Both `tidal logbook` and `tidal audit` printed the note. The console was not tried.
