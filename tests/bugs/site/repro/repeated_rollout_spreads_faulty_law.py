#!/usr/bin/env python3
"""A rollout stops, as its law has tripped the first turbine. It is repeated. A repeat must not give that law to
another turbine, nor exit with 0. With --control the law does not fail. Needs the target `faulty_laws`."""
import sys, time
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3, tidal=ROOT / "build/faulty_laws/tidal")
    site.start()
    need(site.cli("set", "--all", "--power", "210kW" if "--control" in sys.argv else "200kW", quiet=True).returncode == 0, "no limit")
    seen = []
    for _ in range(3):
        status = site.cli("law", "rollout", "crashing", "--all", "--untested", quiet=True).returncode
        seen.append((status, sum(each["state"] == "safe_stop" for each in site.turbines())))
    return any(stopped > 1 or (stopped and status == 0) for status, stopped in seen), f"(exit status, stopped turbines) after each run: {seen}"


run(case)
