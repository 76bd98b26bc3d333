#!/usr/bin/env python3
"""An array is upgraded, its format is raised, and every turbine is stopped. It then grows by two turbines
and a host, which is given the earlier package. That must be refused, or the new turbines must stay switched
off, in the array's format. With --control the new host has the new build. The older build is this one with
TIDAL_ACT_AS_OLDER_BUILD; give a real one's `tidal` as OLD_TIDAL to use that."""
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

    new = ("host", 3)
    address = site.address[new] = site.new_address(4)
    asked = site.folder / "asked"  # as reload.yml, which starts a new machine's service
    reload = f"if test $TIDAL_ADDRESS = {address} -a ! -e {asked}; then touch {asked}; sleep 2; else {site.reload}; fi"
    growth = subprocess.Popen(site.command("grow", "--turbines", 5, "--hosts", address, "--timeout", "10s", "--reload", reload),
                              env=site.environment())
    if wait_until(asked.exists, 20):
        site.deploy([new], **({} if "--control" in sys.argv else {"tidal": old, **as_old}))
    status = growth.wait(100)
    time.sleep(6)
    added = [(each["turbine"], each["state"], each.get("format"), each.get("power_w", 0)) for each in site.turbines()[3:]]
    shows = any(state in ("starting", "generating") or format == 10 for _, state, format, _ in added)
    return shows, f"the growth of a stopped farm in format 11 exits with {status}; (turbine, state, format, W) = {added}"


run(case)
