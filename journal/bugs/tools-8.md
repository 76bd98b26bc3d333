# TOOLS-8: `laws.yml -e remove=` deletes the last copies of a library that turbines run

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** After `tidal law remove`, a restore switched both turbines back to the library. The playbook then deleted it everywhere, and a restarted host could not rejoin. That breaks D8.

**Cause:** deploy/ansible/laws.yml does not ask the array. By the code, it also overwrites a running library with other files of the same name.

**Fix:** None yet. To try: have the playbook check that the library is unused.

**Test:** `tests/open_bugs/playbooks/laws_playbook_deletes_a_library_that_turbines_run.py`.

**Cost:** none
