# DOCK-4: A library that opens `.//name` is told that there is no such file, and runs with other settings

**State:** open, not reached

**Found by:** an independent test of the fixes to gateways and tools.

**Showed:** A library joined its folder of tables, `./`, and `/derating.txt`. That file was beside its input, and allowed 6,000 Nm. `law install` and `law rollout` succeeded, and the turbine ran at 8,250 Nm, in three runs of three. With one slash it holds 6,000. That breaks D1, and discon.md's rule that a law gets every file that it reads at start-up, or is refused. A folder that is named so escapes the refusal of [SPAR-4](spar-4.md) too. No fix caused it: it shows before SPAR-4's as well.

`law test` also leaves out an existing file, and passes, if the library has first looked for 200 absent ones. That was seen once, and not tried on a site.

**Cause:** `find_input` in src/law/host/confinement.cpp strips `./`, which leaves the absolute `/derating.txt`. `gather_files` in src/law/hosted_library.cpp finds nothing there, and takes the file for absent. In the second case `missing_files` in src/law/mailbox.hpp is full at 4,096 bytes, and later names are dropped silently.

**Fix:** None yet.

**Test:** `tests/open_bugs/library/a_library_is_told_that_a_path_with_two_slashes_does_not_exist.py`.
