# NEW-115: The upgrade playbook can restart the only gateway that serves

**State:** fixed

**Found by:** a tester of the operator's tools, by reading.

**Showed:** In `deploy/check-upgrade`: with a gateway down, the playbook began elsewhere.

**Cause:** It neither put a dead gateway first, nor waited for a restarted one.

**Fix:** It does both.

**Test:** `deploy/check-upgrade`, for the order. The wait comes after the package's installation, which only the rehearsal reaches.

**Cost:** A gateway that is to stay down needs `--limit`, as a dead host does.

**Attacked:** The change to the playbook was only read, and nothing was found.
