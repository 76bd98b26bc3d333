# SITE-21: The upgrade's playbook succeeds without upgrading if two packages have one version

**State:** open, not reached

**Showed:** Any two builds from source archives have one version, as do two that differ by an uncommitted law. By reading,
Ansible's `apt` skips the second, and the playbook never compares builds.

**Cause:** `deploy/make-package` makes the version from the count of commits alone.

**Fix:** None yet.

**Test:** `tests/bugs/site/repro/two_builds_get_one_package_version.py`, as an expected failure.

**Cost:** none
