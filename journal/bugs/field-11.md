# FIELD-11: A library that is marked for an executable stack is refused, with the wrong cause

**State:** open, not reached

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** The example, linked with `-z execstack`, is said to have "made a system call that no law may make: mprotect". docs/discon.md has no such rule (D1, T12).

**Cause:** The dynamic linker makes that call, under the filter of src/law/host/confinement.cpp.

**Fix:** None yet. To try: read `PT_GNU_STACK`, and say to link with `-z noexecstack`.

**Test:** `tests/open_bugs/field/library_with_an_executable_stack.py`.

**Cost:** none
