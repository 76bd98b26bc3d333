# LIBRARY-3: `law install` ignores the site's signals, ratings and timing

**State:** fixed

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** At a site with blade demands, ROSCO with individual pitch passes `law test --config` but cannot be installed. Another library was installed without a table that it reads only at such a site, and ran at 1.7° despite that table's floor of 40°. docs/discon.md promises every file that a library reads at start-up.

**Cause:** src/apps/cli/libraries.cpp starts the library with default options, despite `--dir`.

**Fix:** `law install` starts the library with the timing, ratings and signals in the folder's config. `law test` lists the files that it asks for in vain, which shows a law that was installed without one.

**Test:** `test_a_library_is_installed_with_the_files_that_it_reads_at_this_site` in `tests/cli/command_line_test.py`, and `LibraryTrial.NamesTheFilesThatWereAskedForInVain`.

**Cost:** none
