#!/usr/bin/env python3
"""Two of a unit's three disks fail. A restore, which is to stop a turbine, rightly exits with 1, and is repeated as it
says. If the repeat exits with 0, the stop must survive a power cut. With --control one disk fails."""
import shutil, sys, time
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    backup = site.folder / "tidal.backup"
    for words in (["set", "--turbine", 1, "--stop"], ["backup", backup], ["set", "--turbine", 1, "--run"]):
        need(site.cli(*words).returncode == 0, f"no {words[0]}")
    time.sleep(1)
    broken = [("host", n) for n in range(1 if "--control" in sys.argv else 2)]
    for host in broken:
        fail_writes(site.children(host))
    statuses = [site.cli("restore", backup, "--setpoints").returncode for _ in range(2)]
    if statuses[-1] != 0:
        return False, f"the restores exit with {statuses}"
    site.kill(*list(site.services))
    shutil.rmtree(site.data(("host", 2)))  # which a saved change survives
    site.deploy()
    need(wait_until(lambda: site.turbines()[1]["whole_replicas"] == 3 or "hold" in site.turbines()[1], 20), "no start")
    time.sleep(5)
    after = site.turbines()[1]
    return after.get("run", False), f"the restores exit with {statuses}; after a power cut and the loss of one disk, run={after.get('run')}, {after['state']}"


run(case)
