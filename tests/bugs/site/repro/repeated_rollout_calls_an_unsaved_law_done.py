#!/usr/bin/env python3
"""Two of a unit's three disks fail. A rollout rightly exits with 1, and is repeated. If the repeat exits with 0, the
law must survive a power cut. With --control no disk fails."""
import shutil, sys, time
from site_rig import *


def case():
    site = Site(turbines=1, hosts=3)
    site.start()
    need(site.cli("set", "--all", "--power", "300kW").returncode == 0, "no limit")
    time.sleep(1)
    for host in range(0 if "--control" in sys.argv else 2):
        fail_writes(site.children(("host", host)))
    statuses = [site.cli("law", "rollout", "storm_control", "--all", "--untested").returncode for _ in range(2)]
    if statuses[-1] != 0:
        return False, f"the rollouts exit with {statuses}"
    site.kill(*list(site.services))
    shutil.rmtree(site.data(("host", 2)))  # which a saved change survives
    site.deploy()
    need(wait_until(lambda: site.turbines()[0]["whole_replicas"] == 3, 20), "no start")
    running = [law["name"] for law in site.get("laws")["laws"] if law["running"]]
    return running != ["storm_control"], f"the rollouts exit with {statuses}; after a power cut and the loss of one disk, it runs {running}"


run(case)
