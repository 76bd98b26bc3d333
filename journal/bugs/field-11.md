# FIELD-11: A library that is marked for an executable stack is refused, with the wrong cause

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** The example, linked with `-z execstack`, is said to have "made a system call that no law may make: mprotect". docs/discon.md has no such rule (D1, T12).

**Cause:** The dynamic linker makes that call, under the filter of src/law/host/confinement.cpp.

**Fix:** The refusal says that it asks for an executable stack, and to link with `-z noexecstack`. The manual has the rule.

**Test:** `Library.ThatAsksForAnExecutableStackIsToldHowToLink`.

**Cost:** none
