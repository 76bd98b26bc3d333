# NEW-175: The upgrade playbook compared only the controller's build

**State:** fixed

**Found by:** reading the playbook.

**Showed:** Two packages were made with one version, and differed only in the gateway. apt skips such a package, and the playbook went
on to restart the machine as upgraded.

**Cause:** It compared only the output of `tidal-controller --version`.

**Fix:** It compares the checksum of every program and unit file.

**Test:** `deploy/check-upgrade`.

**Cost:** A unit file that was edited in place stops the playbook. Use a drop-in.

**Attacked:** A tester ran upgrade.yml with real Ansible against a real site, with a stand-in package and apt and systemd played. With one unit file
different it stopped before any restart, and with equal files it went on. deploy/check-upgrade passed at ffc4443e. No real package was installed.
