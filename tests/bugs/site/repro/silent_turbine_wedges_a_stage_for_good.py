#!/usr/bin/env python3
"""One turbine's cable is broken for good, and a host that has one of its replicas is to be retired. Either that is refused at once, or it
can be finished, or the turbine can then be retired. With --control the turbine is retired first. Needs a network namespace of its own."""
import subprocess, sys, time
from site_rig import *


def case():
    site = Site(turbines=4, hosts=4)
    site.start()
    rule = f"ip saddr {site.address[PLANT]} udp sport 22000 drop"
    subprocess.run(["/usr/sbin/nft", "-f", "-"], text=True, check=True,
                   input=f"table ip cut {{\nchain c {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n")
    need(wait_until(lambda: site.turbines()[0]["state"] == "no_samples", 10), "turbine 0 is not silent")
    time.sleep(2)
    stage = lambda *words: site.cli(*words, "--timeout", "8s", "--reload", site.reload).returncode
    host = site.placement()[0][0]
    if "--control" in sys.argv:
        need(stage("retire", "--turbine", 0) == 0, "the turbine was not retired")
    statuses = [stage("retire", "--host", host), stage("retire", "--turbine", 0), stage("grow"), stage("retire", "--host", host)]
    is_stuck = "in_progress = true" in (site.site / "array.toml").read_text()
    return is_stuck, f"retiring the host, the turbine, `tidal grow`, and the host again exit with {statuses}"


run(case)
