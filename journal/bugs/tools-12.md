# TOOLS-12: `stop-and-upgrade.yml` stops the whole site for a package that it cannot install

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** Given a package whose version sorts lower, it stopped every service, failed, and left the site down. A repeat would fail alike. That breaks G18 and G20.

**Cause:** Its only check is `dpkg-deb --info`. Unlike `upgrade.yml`, it sets no `may_downgrade`.

**Fix:** Before anything stops, every machine has apt resolve and fetch what the package needs, and compares its format with the installed one. A lower format is refused, and a version that only sorts lower is installed.

**Test:** `deploy/check-services`, in `planned_stops`.

**Cost:** A planned stop cannot go to an older format, even before the raise. `upgrade.yml` does that.
