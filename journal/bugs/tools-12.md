# TOOLS-12: `stop-and-upgrade.yml` stops the whole site for a package that it cannot install

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** Given a package whose version sorts lower, it stopped every service, failed, and left the site down. A repeat would fail alike. That breaks G18 and G20.

**Cause:** Its only check is `dpkg-deb --info`. Unlike `upgrade.yml`, it sets no `may_downgrade`.

**Fix:** None yet. To try: allow the downgrade, and try the installation before anything is stopped.

**Test:** `tests/open_bugs/playbooks/stop_and_upgrade_stops_the_site_for_a_package_that_cannot_be_installed.py`.

**Cost:** none
