# NEW-205: The manual's stop of the array misses a gateway that was removed from the config

**State:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** That gateway ran on with its old config. It honoured tokens that were revoked later, and once wrote an account into the site.

**Cause:** The stop goes by the inventory, which `tidal init` had already written without that machine.

**Fix:** The procedure has the missing step. `tidal init` names each former gateway, and prints the command that stops and disables it. It stays out of the
inventory, since it is usually dead, and would fail every playbook. A gateway that nobody ends is like a stolen one, and the manual now says so.

**Test:** `Init.NamesAGatewayThatAnEditLeavesOutOfTheInventory`. The printed command was run with stand-ins for `ssh`, `sudo` and the stop, on a tree
in which `systemctl --root` had enabled a gateway and a host. It disabled the gateway alone. It was not run under systemd.

**Cost:** `tidal init --json` has a new key, `former_gateways`.

**Attacked:** The real `tidal init` named the former gateway when one got another address, moved to a host's machine, or was removed from such a
machine. It does so only once: a second run prints nothing about it. The printed command was only read against the units and playbooks, and not run.
