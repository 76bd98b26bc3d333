#!/usr/bin/env python3
"""A turbine's cut-out is lowered, and it is then switched to a law of another family for a trial. A backup is taken, every disk is lost, and
the backup is restored. When the turbine is switched back, "the old values are back". With --control no disk is lost.
Needs `cmake --build build --target promise_laws`, for a build with two families."""
import shutil, sys, time
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3, tidal=ROOT / "build/promise_laws/tidal")
    site.start()
    do = lambda *words: need(site.cli(*words, quiet=True).returncode == 0, f"{words} failed")
    do("parameters", "set", "cut_out_mm_s=2200", "--all")
    do("set", "--all", "--stop")  # so that the trial law does not misbehave
    time.sleep(3)
    do("law", "rollout", "runaway", "--turbine", 0, "--untested")
    do("backup", backup := site.folder / "tidal.backup")
    site.kill(*list(site.services))
    if "--control" not in sys.argv:
        for machine in site.address:
            shutil.rmtree(site.data(machine))
    site.start()
    time.sleep(1)
    statuses = [site.cli("restore", backup, "--setpoints", "--ledgers").returncode for _ in range(2)]
    do("law", "rollout", "pitch_and_brake", "--turbine", 0, "--untested")
    values = [each["parameters"]["cut_out_mm_s"] for each in site.get("parameters")["turbines"]]
    return statuses[-1] == 0 and values[0] != 2200, f"two restores exit with {statuses}; switched back, the cut-outs are {values}"


run(case)
