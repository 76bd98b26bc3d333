#!/usr/bin/env python3
"""G8. A turbine with default parameters tries a law of another family, and a backup is taken. Its first law's cut-out is later changed, and the
trial goes on. The backup is restored. If that exits with 0, the switch back must give the backup's cut-out. With --control the backup is
from before the trial. Needs `cmake --build build --target promise_laws`."""
import sys, time
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3, tidal=ROOT / "build/promise_laws/tidal")
    site.start()
    do = lambda *words: need(site.cli(*words, quiet=True).returncode == 0, f"{words} failed")
    switch = lambda law: do("law", "rollout", law, "--turbine", 0, "--untested")
    cut_out = lambda: site.get("parameters")["turbines"][0]["parameters"]["cut_out_mm_s"]
    do("set", "--all", "--stop")  # so that the trial law does not misbehave
    time.sleep(3)
    before = cut_out()
    if "--control" in sys.argv:
        do("backup", backup := site.folder / "tidal.backup")
    switch("runaway")
    if "--control" not in sys.argv:
        do("backup", backup := site.folder / "tidal.backup")
    switch("pitch_and_brake")
    do("parameters", "set", "cut_out_mm_s=2900", "--all")
    switch("runaway")
    status = site.cli("restore", backup, "--setpoints").returncode
    switch("pitch_and_brake")
    return status == 0 and cut_out() != before, f"the restore exits with {status}; the cut-out was {before}, and is {cut_out()}"


run(case)
