# LIBRARY-3: `law install` ignores the site's signals, ratings and timing

**State:** open, not reached

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** At a site with blade demands, ROSCO with individual pitch passes `law test --config` but cannot be installed. Another library was installed without a table that it reads only at such a site, and ran at 1.7° despite that table's floor of 40°. docs/discon.md promises every file that a library reads at start-up.

**Cause:** src/apps/cli/libraries.cpp starts the library with default options, despite `--dir`.

**Fix:** None yet. To try: read the site's config, and report files that were asked for in vain.

**Test:** `tests/open_bugs/library/install_ignores_the_sites_signals.py` and `tests/open_bugs/library/install_leaves_out_a_file_that_the_site_needs.py`.

**Cost:** none
