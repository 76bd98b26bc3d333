# SPAR-4: A library that looks for a folder is told that there is none, and runs with other settings

**State:** open, not reached

**Found by:** an independent test of DISCON libraries.

**Showed:** A library took a derating to 6,000 Nm from `tables/derating.txt` beside its input, if `stat` found the folder `tables`. The folder was there. `law install` and `law rollout` succeeded and mentioned nothing, and the turbine ran at 8,250 Nm, in three runs of three. If the library opens the file without looking, it holds 6,000. A library that lists the folder with `glob` passes `law test` in the same way, which only says `lacks tables`. That breaks D1, and discon.md's rule that a law gets every file that it reads at start-up, or is refused. The fix of [FIELD-5](field-5.md) misses it.

**Cause:** `find_input` in src/law/host/confinement.cpp knows only files, so a folder gets ENOENT. `gather_files` in src/law/hosted_library.cpp then drops each missing name that is not a regular file, and so takes a folder that exists for something absent.

**Fix:** None yet.

**Test:** `tests/open_bugs/library/a_library_is_told_that_its_folder_does_not_exist.py`
