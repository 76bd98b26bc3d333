# TOOLS-6: `upgrade.yml` ends a maintenance drain, so two drained hosts stop the farm

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** `drain 0`, `upgrade.yml` and `drain 1` each succeeded. Stopping the two drained hosts latched every turbine. By G4 a drain lasts until `tidal undrain`.

**Cause:** deploy/ansible/upgrade.yml takes any drained host for one at which an earlier run stopped, and undrains it.

**Fix:** None yet. To try: end only the playbook's own drains, and refuse beside any other.

**Test:** `tests/open_bugs/playbooks/upgrade_playbook_ends_a_maintenance_drain.py`.

**Cost:** none
