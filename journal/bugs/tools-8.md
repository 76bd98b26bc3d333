# TOOLS-8: `laws.yml -e remove=` deletes the last copies of a library that turbines run

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** After `tidal law remove`, a restore switched both turbines back to the library. The playbook then deleted it everywhere, and a restarted host could not rejoin. That breaks D8.

**Cause:** deploy/ansible/laws.yml does not ask the array. By the code, it also overwrites a running library with other files of the same name.

**Fix:** The playbook runs `tidal law remove --check` just before it deletes a library. No playbook overwrites a library with other files of the same name: that takes the same removal.

**Test:** `deploy/check-laws`, and the trial `no_library_counts_as_unused_while_a_turbine_is_held`.

**Cost:** A removal needs the array running.
