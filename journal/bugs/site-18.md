# SITE-18: A restore starts turbines and then exits with 2

**State:** fixed

**Found by:** the audit.

**Showed:** Logged in as an engineer, `tidal restore --setpoints --ledgers` started a stopped
turbine, and then exited with 2, which promises no change.

**Cause:** The ledgers need the site token, and that showed only when their turn came.

**Fix:** A restore checks the whole file, the caller's rights and the array's size first. Any
failure after that exits with 1.

**Test:** `Accounts.ARestoreThatItsCallerMayNotFinishChangesNothing`.

**Cost:** A restore needs an engineer even if only setpoints differ.

**Attacked:** A backup of five turbines, restored into three, exited with 2 before it ordered
anything.
