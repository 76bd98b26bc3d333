# DOCS-16: `tidal law list --build --json` prints no JSON

**State:** fixed

**Found by:** the audit.

**Showed:** It printed the table.

**Cause:** That branch ignored the flag.

**Fix:** It prints `laws`, each with its name and fingerprint.

**Test:** `test_the_builds_laws_are_listed_as_json` in `tests/cli/command_line_test.py`.

**Cost:** none.

**Attacked:** It held with the flags in the other order, and with a `--dir` that does not exist.
