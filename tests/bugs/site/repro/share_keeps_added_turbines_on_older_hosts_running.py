#!/usr/bin/env python3
"""An array is upgraded, its format is raised, it gets an export limit, and every turbine is stopped. It then grows by three
turbines and three hosts, which are all given the earlier package. The gateways restart, and hear the new units before the others,
so they write their shares first. The new turbines must not go on running. With --control the gateways hear all units at once.
OLD_TIDAL is as in the script of NEW-77."""
import os, subprocess, sys, time
from pathlib import Path
from site_rig import *


def case():
    old = Path(os.environ.get("OLD_TIDAL", TIDAL))
    as_old = {} if "OLD_TIDAL" in os.environ else {"TIDAL_ACT_AS_OLDER_BUILD": "1"}
    site = Site(turbines=3, hosts=3, tidal=old)
    site.start(**as_old)
    site.tidal = TIDAL
    for machine in [each for each in site.address if each != PLANT]:  # as upgrade.yml
        if machine[0] == "host":
            need(wait_until(lambda: site.cli("drain", machine[1], quiet=True).returncode == 0, 20), "no drain")
        site.restart(machine)
        if machine[0] == "host":
            need(site.cli("wait", machine[1], quiet=True).returncode == 0, "no rejoin")
            site.cli("undrain", machine[1], quiet=True)
        site.await_health()
    need(site.cli("raise-format").returncode == 0, "no raise")
    need(site.cli("export-limit", 1).returncode == 0, "no limit")
    need(site.cli("set", "--all", "--stop").returncode == 0, "no stop")

    new = [("host", number) for number in (3, 4, 5)]
    addresses = [site.address.setdefault(each, site.new_address(each[1] + 1)) for each in new]
    asked = site.folder / "asked"  # as reload.yml, which starts a new machine's service
    is_new = " -o ".join(f"$TIDAL_ADDRESS = {each}" for each in addresses)
    reload = f"if test \\( {is_new} \\) -a ! -e {asked}.$TIDAL_ADDRESS; then touch {asked} {asked}.$TIDAL_ADDRESS; sleep 2; else {site.reload}; fi"
    growth = subprocess.Popen(site.command("grow", "--turbines", 6, "--hosts", *addresses, "--timeout", "10s", "--reload", reload),
                              env=site.environment())
    need(wait_until(asked.exists, 20), "no reload")
    growth.kill()
    for machine in site.services:
        need(site.reload_machine(machine) == 0, f"{machine} did not reload")
    hosts, gateways = (", ".join(address for machine, address in site.address.items() if machine[0] == kind and machine not in new)
                       for kind in ("host", "gateway"))
    if "--control" not in sys.argv:
        rule = f"ip saddr {{ {hosts} }} ip daddr {{ {gateways} }} ip protocol udp drop"
        subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{\nchain c {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n", text=True, check=True)
    for number in (0, 1):
        site.restart(("gateway", number))
    site.deploy(new, tidal=old, **as_old)
    time.sleep(6)
    subprocess.run(["nft", "delete table ip cut"], capture_output=True)
    time.sleep(4)
    added = [(each["turbine"], each["state"], each.get("format"), each.get("revision")) for each in site.turbines()[3:]]
    need(any(format == 10 for _, _, format, _ in added), f"no unit has only new hosts: {added}")
    return any(each.get("run") for each in site.turbines()), f"in a stopped farm, (turbine, state, format, revision) = {added}"


run(case)
