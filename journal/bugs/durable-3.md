# DURABLE-3: A power cut undoes a finished rotation's last step, and the dropped key works again

**State:** open, not reached

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** The power failed within 5 s of the last reload. All six keyrings were the second step's, and the site admitted a host with the dropped key. By G7 machines drop the old key.

**Cause:** src/apps/cli/host.cpp confirms a reload without syncing the keyring that the next boot reads, and no playbook syncs it. By the code, `array.toml` and `gateway.token` are as exposed.

**Fix:** None yet. To try: sync the files and their folder before confirming.

**Test:** `tests/open_bugs/stored/power_cut_after_a_rotation_lets_the_old_key_in.py`.

**Cost:** none
