#!/usr/bin/env python3
"""Turbine 1's cable is cut for good. Under an export limit a new turbine then waits for it, and the manual says to "bring them
back or retire them". So retiring it must be possible. With --drain, a refused drain must name that turbine and no healthy one.
With --control the cable is whole. Needs nft, and a network namespace of its own."""
import re, subprocess, sys, time
from site_rig import *


def case():
    site = Site(turbines=4, hosts=4)
    site.start()
    if "--control" not in sys.argv:
        plant = site.address[PLANT]
        drops = f"ip saddr {plant} udp sport 22001 drop\nip daddr {plant} udp dport 22001 drop\n"
        subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{\nchain c {{\ntype filter hook input priority 0\n{drops}}}\n}}\n", text=True, check=True)
        need(wait_until(lambda: site.turbines()[1]["state"] == "no_samples", 5), "the turbine is not silent")
    if "--drain" in sys.argv:
        said = site.cli("drain", 0).stdout
        blamed = [int(number) for number in re.findall(r"the unit of turbine (\d+) does not answer", said)]
        wrong = [number for number in blamed if site.turbines()[number]["whole_replicas"] == 3]
        return bool(wrong), f"the drain says that the units of turbines {blamed} do not answer; of those, {wrong} have three reintegrated replicas"
    site.cli("export-limit", "1")
    need(site.cli("grow", "--turbines", 5, "--reload", site.reload, quiet=True).returncode == 0, "no growth")
    statuses = [site.cli("retire", "--turbine", 1, "--reload", site.reload).returncode for _ in range(2)]
    time.sleep(3)
    new = site.turbines()[4]["state"]
    return statuses[-1] != 0, f"`tidal retire` exits with {statuses}, and the new turbine is {new}"


run(case)
