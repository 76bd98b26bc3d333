# DOCS-16: `tidal law list --build --json` prints no JSON

**State:** open, not reached

**Showed:** It prints the same table as without `--json`.

**Cause:** That branch of `src/apps/cli/laws.cpp` ignores the flag.

**Fix:** None yet.

**Test:** `tests/bugs/docs/repro/law_list_of_the_build_prints_no_json.py`, as an expected failure.

**Cost:** none
