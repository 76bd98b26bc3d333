#!/usr/bin/env python3
"""Gateway 0 is cut from the control network. Host 0 dies, and the spare takes over, as `tidal hosts` shows. `tidal retire` must refuse
to retire that spare. With --control gateway 0 is not cut. Needs nft, and a network namespace of its own."""
import subprocess, sys, time
from site_rig import *

SPARE = 3


def case():
    site = Site(turbines=3, hosts=3, spares=1, spare_after_s=2)
    site.start()
    time.sleep(1)
    if "--control" not in sys.argv:
        drop = f"ip daddr {site.address['gateway', 0]} udp dport 19000 drop"
        subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{\nchain c {{\ntype filter hook input priority 0\n{drop}\n}}\n}}\n", text=True, check=True)
    site.kill(("host", 0))
    need(wait_until(lambda: site.hosts(1)[SPARE]["whole"] == 3, 15), "the spare did not take over")
    site.cli("hosts")
    # Host 0 is repaired, since a stage must reach every machine. Nothing is handed back by itself.
    site.launch(("host", 0))
    need(site.cli("wait", 0, quiet=True).returncode == 0, "host 0 is not back")
    status = site.cli("retire", "--host", SPARE, "--reload", site.reload).returncode
    time.sleep(6)
    whole = [each["whole_replicas"] for each in site.turbines(1)]
    site.cli("hosts")
    site.kill(("host", 1))
    time.sleep(2)
    states = [each["state"] for each in site.turbines(1)]
    return status == 0 or min(whole) < 3, f"the retirement exits with {status}; the units then have {whole} replicas, and after one host's failure the turbines are {states}"


run(case)
