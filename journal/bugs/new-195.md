# NEW-195: `tidal init` took an edit that renumbered the hosts, and every unit lost its setpoints

**State:** fixed

**Found by:** a tester of the core.

**Showed:** A dead host's section was deleted, and its replacement was added after the last. At the next start every unit was blocked.

**Cause:** The check of [NEW-187](new-187.md) compared no addresses.

**Fix:** `tidal init` refuses an edit by which a host's or a plant's machine loses one number and gains another.

**Test:** `Init.AMachineMayBeReplacedButNotGivenAnothersNumber`, and `tests/bugs/promises/repro/renumbered_hosts_lose_saved_stops.py`.

**Cost:** To use a spare's machine as another host, first give the spare another address, and run `tidal init` between the two edits.
