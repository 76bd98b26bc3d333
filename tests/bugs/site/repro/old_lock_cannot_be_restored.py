#!/usr/bin/env python3
"""Under the previous release a turbine is locked, with a reason that holds U+0096: a Windows dash that was read as Latin-1.
The site is upgraded and backed up. Every disk is lost. The restore must put the lock back. With --control the reason has
a plain dash. Needs the previous release's `tidal` as OLD_TIDAL."""
import os, shutil, sys, time
from pathlib import Path
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3, tidal=Path(need(os.environ.get("OLD_TIDAL"), "OLD_TIDAL is not set")))
    site.start()
    reason = "permit 17 - divers" if "--control" in sys.argv else "permit 17 \u0096 divers"
    need(site.cli("lock", "--turbine", 1, "--reason", reason, quiet=True).returncode == 0, "no lock")
    site.terminate(*list(site.services))
    site.tidal = TIDAL
    site.start()
    need(wait_until(lambda: not any("awaits_locks" in each for each in site.turbines()), 10), "no confirmation")
    backup = site.folder / "tidal.backup"
    need(site.cli("backup", backup).returncode == 0, "no backup")
    site.kill(*list(site.services))
    for machine in site.address:
        shutil.rmtree(site.data(machine))
    site.start()
    parts = ["--setpoints"] + ["--ledgers"] * ("--ledgers" in sys.argv)
    statuses = [site.cli("restore", backup, *parts).returncode for _ in range(2)]
    time.sleep(5)
    statuses.append(site.cli("restore", backup, *parts).returncode)
    locks = len(site.get("locks")["locks"])
    start = site.cli("set", "--turbine", 1, "--run").returncode
    return not locks or statuses[-1] != 0, f"the restores exit with {statuses}; {locks} locks are listed, and an order to run exits with {start}"


run(case)
