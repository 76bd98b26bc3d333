#!/usr/bin/env python3
"""`derating_from_mm_s`, which only storm_control has, is lowered, and the turbines go back to pitch_and_brake for the summer. A backup is taken,
every disk is lost, and the backup is restored. If that exits with 0, the value must be back with storm_control: "A switch leaves the values as
they are". With --control no disk is lost."""
import shutil, sys, time
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    do = lambda *words: need(site.cli(*words, quiet=True).returncode == 0, f"{words} failed")
    do("law", "rollout", "storm_control", "--all")
    do("parameters", "set", "derating_from_mm_s=2200", "--all")
    do("law", "rollout", "pitch_and_brake", "--all")
    do("backup", backup := site.folder / "tidal.backup")
    site.kill(*list(site.services))
    if "--control" not in sys.argv:
        for machine in site.address:
            shutil.rmtree(site.data(machine))
    site.start()
    time.sleep(1)
    status = site.cli("restore", backup, "--setpoints", "--ledgers").returncode
    do("law", "rollout", "storm_control", "--all")
    values = [each["parameters"]["derating_from_mm_s"] for each in site.get("parameters")["turbines"]]
    return status == 0 and values != [2200] * 3, f"the restore exits with {status}; under storm_control, derating is from {values} mm/s"


run(case)
