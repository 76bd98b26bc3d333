# TOOLS-5: `rotate-keys.yml` starts a plant that was stopped on purpose, and its turbines run

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** The services of a plant and a spare were stopped and disabled. After the playbook both were active, and every turbine ran with no order. The manual says that it "restarts nothing". That breaks G7 and G22.

**Cause:** Ansible's `state: reloaded` starts an inactive unit (deploy/ansible/tasks/reload.yml). By the code, `reload.yml` does the same, and `upgrade.yml` starts stopped hosts.

**Fix:** The playbooks reload with `systemctl try-reload-or-restart`, which leaves a stopped unit alone. `reload.yml` enables and starts only the units of a machine that has never had keys, and those that the stage in progress adds, which `tidal grow` names in `TIDAL_NEW`. `upgrade.yml` installs the package under a stopped unit, and leaves it stopped.

**Test:** `deploy/check-services`, in `reloads` and `upgrades`.

**Cost:** A reload no longer starts a unit that has failed. `deploy.yml` does that.
