# FIELD-5: A library is silently denied a file, and runs with other settings

**State:** open, not reached

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** Its input named an optional file by its absolute path. `law install` and `law test` mentioned nothing, and a derating to 6,000 Nm was missing. By D1 a library runs unchanged.

**Cause:** src/law/hosted_library.cpp knows the denied names, but reports them only if the library fails.

**Fix:** None yet. To try: list every file that was asked for and denied, and refuse if it exists.

**Test:** `tests/open_bugs/field/library_is_silently_denied_a_file.py`.

**Cost:** none
