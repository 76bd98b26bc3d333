# SITE-6: Backups that exit with 0 cannot be restored

**State:** fixed

**Found by:** the audit.

**Showed:** After the ratings were lowered, a restore refused everything, locks and stops included.
Under another control law no parameter came back. One long audit entry ended the restore of the
ledgers.

**Cause:** One limit above the ratings failed the parse of all. A backup had no law. A segment was
sent as one body.

**Fix:** Limits are fitted to the ratings. A backup has each turbine's law. A restore goes by locks,
stops, laws, parameters and then the rest, and what one turbine cannot take keeps only that one from
starting. Long entries are as in [ACCESS-5](access-5.md). After a rise in the ratings a limit stays
at the old rating, in a restore as in a running unit, and the status shows it.

**Test:** `Accounts.ABackupIsRestoredWithItsLawItsLongEntriesAndLowerRatings`.

**Cost:** `tidal restore --setpoints` may switch laws.

**Attacked:** A backup with a stop and a lock was restored after the locked turbine had been retired
and two added, and into a new array with one gateway dead. Both came back as saved.
