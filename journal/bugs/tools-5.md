# TOOLS-5: `rotate-keys.yml` starts a plant that was stopped on purpose, and its turbines run

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** The services of a plant and a spare were stopped and disabled. After the playbook both were active, and every turbine ran with no order. The manual says that it "restarts nothing". That breaks G7 and G22.

**Cause:** Ansible's `state: reloaded` starts an inactive unit (deploy/ansible/tasks/reload.yml). By the code, `reload.yml` does the same, and `upgrade.yml` starts stopped hosts.

**Fix:** None yet. To try: reload only active services, and start only those of new machines.

**Test:** `tests/open_bugs/playbooks/rotate_keys_playbook_starts_a_stopped_plant.py`.

**Cost:** none
