# SPAR-4: A library that looks for a folder is told that there is none, and runs with other settings

**State:** fixed

**Found by:** an independent test of DISCON libraries.

**Showed:** A library took a derating to 6,000 Nm from `tables/derating.txt` beside its input, if `stat` found the folder `tables`. The folder was there. `law install` and `law rollout` succeeded and mentioned nothing, and the turbine ran at 8,250 Nm, in three runs of three. If the library opens the file without looking, it holds 6,000. A library that lists the folder with `glob` passes `law test` in the same way, which only says `lacks tables`. That breaks D1, and discon.md's rule that a law gets every file that it reads at start-up, or is refused. The fix of [FIELD-5](field-5.md) misses it.

**Cause:** `find_input` in src/law/host/confinement.cpp knows only files, so a folder gets ENOENT. `gather_files` in src/law/hosted_library.cpp then drops each missing name that is not a regular file, and so takes a folder that exists for something absent.

**Fix:** A library that asks at start-up for a folder that exists is refused, and the message names the folder. A law holds only files, so it could not be shown one. A law that is installed already is not gathered again, and `law test` lists the folder under `lacks`.

**Test:** `Library.IsRefusedIfItWouldRunWithoutAFolderThatExists`.

**Cost:** A library that only looks for a folder for its logs is refused too, while that folder exists.
