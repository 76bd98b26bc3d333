#!/usr/bin/env python3
"""Under the previous release an engineer locks a turbine for a holder whose name holds U+0092: a Windows apostrophe that was
read as Latin-1. The site is upgraded. An engineer must be able to remove that lock, by a name that the list of locks shows.
With --control the name has a plain apostrophe. Needs the previous release's `tidal` as OLD_TIDAL."""
import os, sys, time
from pathlib import Path
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3, tidal=Path(need(os.environ.get("OLD_TIDAL"), "OLD_TIDAL is not set")))
    site.start()
    holder = "Sam O'Neil" if "--control" in sys.argv else "Sam O\u0092Neil"
    need(site.cli("lock", "--turbine", 1, "--reason", "divers", "--holder", holder, quiet=True).returncode == 0, "no lock")
    site.terminate(*list(site.services))
    site.tidal = TIDAL
    site.start()
    need(wait_until(lambda: not any("awaits_locks" in each for each in site.turbines()), 10), "no confirmation")
    listed = site.get("locks")["locks"][0]["holder"]
    printed = site.cli("locks").stdout.partition("locked by ")[2].partition(" since")[0]
    statuses = [site.cli("unlock", "--turbine", 1, "--holder", name, "--reason", "done").returncode for name in dict.fromkeys([listed, printed])]
    time.sleep(1)
    locks = len(site.get("locks")["locks"])
    return locks > 0, f"the unlocks exit with {statuses}, and {locks} locks are listed"


run(case)
