# NEW-23: A gateway that crashed calls entries synced that are only in the page cache

**State:** fixed

**Found by:** the power-cut test.

**Showed:** A gateway was killed between a commit and its sync. It started again and said `current`. The
other gateway's disk was given up in a power cut, and the token of that commit was gone. A revocation
or a lock's record would go the same way.

**Cause:** Whatever a ledger's file held when it was opened counted as synced.

**Fix:** A ledger is synced when it is opened, before anything in it counts.

**Test:** `system.APowerCutLosesNothingThatWasAcknowledged`, in `cut_after_a_gateways_crash`.

**Cost:** A gateway that starts on a disk which it can read but not sync is now one that cannot read its
disk: it answers 503 to all but the site token, until the disk works or it is trusted.

**Attacked:** The test passed with two further seeds, 4107 and 4108.
