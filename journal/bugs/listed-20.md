# LISTED-20: While it starts, a library may read any file that its user can

**State:** open, not reached

**Found by:** a review of the project's own record ([docs/discon.md](../../docs/discon.md), [docs/records.md](../../docs/records.md)). It has been reproduced, as far as its test goes.

**Showed:** That includes keyrings. `tidal check` also runs the library in any folder that it is given. That breaks D7 and C11.

**Cause:** src/law/host/confinement.cpp allows opening any path for reading until the library has started.

**Fix:** None yet. To try: confine it with Landlock, or an empty mount namespace.

**Test:** `tests/open_bugs/library/a_starting_library_reads_any_file.py`.

**Cost:** none
