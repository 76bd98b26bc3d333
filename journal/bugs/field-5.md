# FIELD-5: A library is silently denied a file, and runs with other settings

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** Its input named an optional file by its absolute path. `law install` and `law test` mentioned nothing, and a derating to 6,000 Nm was missing. By D1 a library runs unchanged.

**Cause:** src/law/hosted_library.cpp knows the denied names, but reports them only if the library fails.

**Fix:** A library is refused if it asks for a file that exists and cannot be part of the law. `law test` lists those that do not exist.

**Test:** `Library.IsRefusedIfItWouldRunWithoutAFileThatExists`.

**Cost:** none
