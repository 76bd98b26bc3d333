#!/usr/bin/env python3
"""An array is upgraded, its format is raised, and every turbine is stopped. It then grows by three turbines
and three hosts, which are all given the earlier package. The new turbines must not run, and the growth must not
pass for a success. With --control the new hosts have the new build. OLD_TIDAL is as in the script of NEW-77."""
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
    need(site.cli("set", "--all", "--stop").returncode == 0, "no stop")

    new = [("host", number) for number in (3, 4, 5)]
    addresses = [site.address.setdefault(each, site.new_address(each[1] + 1)) for each in new]
    asked = site.folder / "asked"  # as reload.yml, which starts a new machine's service
    is_new = " -o ".join(f"$TIDAL_ADDRESS = {each}" for each in addresses)
    reload = f"if test \\( {is_new} \\) -a ! -e {asked}.$TIDAL_ADDRESS; then touch {asked} {asked}.$TIDAL_ADDRESS; sleep 2; else {site.reload}; fi"
    growth = subprocess.Popen(site.command("grow", "--turbines", 6, "--hosts", *addresses, "--timeout", "10s", "--reload", reload),
                              env=site.environment())
    need(wait_until(asked.exists, 20), "no reload")
    site.deploy(new, **({} if "--control" in sys.argv else {"tidal": old, **as_old}))
    status = growth.wait(100)
    time.sleep(6)
    added = [(each["turbine"], each["state"], each.get("format"), each.get("power_w", 0)) for each in site.turbines()[3:]]
    is_older = any(format == 10 for _, _, format, _ in added)
    need(is_older or "--control" in sys.argv, f"no unit has only new hosts: {added}")
    shows = any(state in ("starting", "generating") for _, state, _, _ in added) or is_older and status == 0
    return shows, f"the growth of a stopped farm in format 11 exits with {status}; (turbine, state, format, W) = {added}"


run(case)
