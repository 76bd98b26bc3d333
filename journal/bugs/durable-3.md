# DURABLE-3: A power cut undoes a finished rotation's last step, and the dropped key works again

**State:** fixed

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** The power failed within 5 s of the last reload. All six keyrings were the second step's, and the site admitted a host with the dropped key. By G7 machines drop the old key.

**Cause:** src/apps/cli/host.cpp confirms a reload without syncing the keyring that the next boot reads, and no playbook syncs it. By the code, `array.toml` and `gateway.token` are as exposed.

**Fix:** `tidal host` syncs its config, its keyring, a gateway's token and certificate, and their folders. It does so at its start, and before it takes a reload, which it refuses if that fails.

**Test:** `tests/system/disks_test.py`. The first case, on ext4, no longer shows it.

**Cost:** A machine whose disk fails syncs takes no reload.
