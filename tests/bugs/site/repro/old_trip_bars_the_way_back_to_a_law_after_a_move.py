#!/usr/bin/env python3
"""A law is switched on at every turbine, and trips one. That one is switched back, and stays in its stop. A host dies, and a spare takes over.
`tidal law rollout --all` must then switch the others back too. With --control no host dies. Needs the target `promise_laws`."""
import sys, time
from site_rig import *


def case():
    site = Site(turbines=4, hosts=3, spares=1, spare_after_s=1, tidal=ROOT / "build/promise_laws/tidal")
    site.edit_config("power_w = 500000", "power_w = 510000")
    site.start()
    good = site.turbines()[0]["law"]
    need(site.cli("law", "rollout", "runaway", "--all", quiet=True).returncode == 0, "no rollout")
    need(site.cli("set", "--turbine", 0, "--power", "200kW", quiet=True).returncode == 0, "no limit")
    need(wait_until(lambda: "stop" in site.turbines()[0], 80), "the turbine did not trip")
    need(site.cli("law", "rollout", good, "--turbine", 0).returncode == 0, "it was not switched back")
    if "--control" not in sys.argv:
        site.kill(("host", 0))
        need(wait_until(lambda: site.hosts()[3]["whole"] == 4, 15), "the spare did not take over")
    site.cli("law", "rollout", good, "--all")
    left = [each["turbine"] for each in site.turbines() if each["law"] != good]
    return bool(left), f"turbines {left} still have the law that tripped"


run(case)
