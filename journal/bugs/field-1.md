# FIELD-1: Stores that cannot be read count as empty, and are then overwritten

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** The stores belonged to root when the services started. After a `chown`, ten sound stores were overwritten with a new generation, and a saved 123 kW became 500 kW. That breaks P3.

**Cause:** `Store` took any failed read for a slot that had never been written.

**Fix:** Only a missing or short file is empty. A store with an unread slot finds nothing and takes no write. Its process says why and exits with 1, so the supervisor starts it again, at most 5 s later. A link that leads nowhere counts as unread. The witness uses the same rule in place of its own. A disk that is mounted over a running service's folder is another bug, [FIELD-12](field-12.md).

**Test:** `Store.NeitherFindsNorOverwritesAnythingIfASlotCannotBeRead`, which replaces a test that demanded the overwrite; `DiskFile.IsEmptyOnlyIfItIsMissingOrShort`; `tests/system/disks_test.py`. The first case no longer shows it.

**Cost:** One bad sector now keeps its replica or plant down until somebody moves the folder away. Before, it went on from the other slot, which could be the older.
