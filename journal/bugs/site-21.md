# SITE-21: An upgrade reports success without upgrading

**State:** fixed

**Found by:** the audit.

**Showed:** Two builds from source archives had one package version, so apt skipped the second.

**Cause:** The version held only the count of commits, and the playbook compared no builds.

**Fix:** The version ends in a hash of the programs. The playbook also fails, before the restart,
unless the installed controller is the package's. That task was linted, but not run on real
machines.

**Test:** `test_two_builds_of_one_commit_get_two_package_versions` in
`tests/cli/command_line_test.py`.

**Cost:** none.

**Attacked:** Only the playbook was read; no package was built or installed. Its check compares the controller alone, so a change
to the gateway alone rests on the package's version.
