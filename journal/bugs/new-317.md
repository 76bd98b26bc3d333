# NEW-317: A lock or stop of all exited with 0 though it could not tell whether turbines had been added

**State:** fixed

**Found by:** a tester of the fix of [NEW-300](new-300.md), whose entry had named it as a cost.

**Showed:** A growth added three turbines during `tidal lock --all`, and a proxy cut the read that follows the lock. The command exited with 0 and
no warning, while those three ran.

**Cause:** A read that failed was taken to mean that nothing had been added. So too for a stop ([NEW-270](new-270.md)).

**Fix:** The command shows its outcome, says that it is unknown whether turbines were added, and exits with 1.

**Test:** `ScriptedOrders.test_a_stop_or_lock_of_all_shows_its_outcome_and_fails_if_the_turbines_cannot_be_listed_again`, and the script of NEW-300
with `--cut`. Both fail without the fix.

**Cost:** A stop or lock of all that is saved exits with 1 if every gateway fails just after it.

**Attacked:** On real processes at aa4c43fa the script of NEW-300 passed, also with `--cut`: the lock showed its outcome, said that additions are
unknown, and exited with 1. A stop and a lock of all still exited with 0 with one gateway's name not found. A stop of all with the read cut was only
read.
