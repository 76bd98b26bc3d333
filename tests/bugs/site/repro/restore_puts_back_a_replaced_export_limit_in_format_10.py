#!/usr/bin/env python3
"""In format 10, a backup is taken under an export limit, and a lower one is set. The gateways lose their disks, the format is raised, and the
ledgers are restored. The turbines must keep their later shares. With --control the gateways keep their disks."""
import shutil, sys, time
from site_rig import *


def case(later="300kW", raises=True):
    site = Site(turbines=2, hosts=3)
    site.start(TIDAL_ACT_AS_OLDER_BUILD="1")
    do = lambda *words: need(site.cli(*words).returncode == 0, f"{words} failed")
    shares = lambda: [each.get("export_share_w") for each in site.turbines()]
    for machine in [each for each in site.services if each != PLANT]:
        site.restart(machine)
        time.sleep(2)
        site.await_health()
    do("export-limit", "600kW")
    do("backup", backup := site.folder / "tidal.backup")
    do("export-limit", later)
    time.sleep(2)
    before = shares()
    gateways = [("gateway", 0), ("gateway", 1)]
    site.terminate(*gateways)
    for machine in gateways * ("--control" not in sys.argv):
        shutil.rmtree(site.data(machine))
    site.deploy(gateways)
    site.await_health()
    time.sleep(2)
    if raises:
        do("raise-format")
    do("restore", backup, "--ledgers")
    time.sleep(8)
    return shares() != before, f"the shares were {before}, and are {shares()}"


if __name__ == "__main__":
    run(case)
