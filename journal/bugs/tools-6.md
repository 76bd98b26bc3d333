# TOOLS-6: `upgrade.yml` ends a maintenance drain, so two drained hosts stop the farm

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** `drain 0`, `upgrade.yml` and `drain 1` each succeeded. Stopping the two drained hosts latched every turbine. By G4 a drain lasts until `tidal undrain`.

**Cause:** deploy/ansible/upgrade.yml takes any drained host for one at which an earlier run stopped, and undrains it.

**Fix:** The playbook drains under a user name of its own. The units then refuse to let it repeat or end an engineer's drain, and it begins with drained hosts, so it stops before it has changed anything. Notes in the site's folder would not do: one that outlived its drain would claim the next.

**Test:** `deploy/check-services`, in `drains`.

**Cost:** To end by hand the drain that a failed run has left takes `--force`.
