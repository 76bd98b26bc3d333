#!/usr/bin/env python3
"""A law trips the one turbine that it is tried on, which stays in that stop, and so `tidal law rollout --all` switches no other. Then a
host dies, and a spare takes over. The rollout must still switch none. With --control no host dies. Needs the target `promise_laws`."""
import sys, time
from site_rig import *


def case():
    site = Site(turbines=10, hosts=3, spares=1, spare_after_s=1, tidal=ROOT / "build/promise_laws/tidal")
    # The law fails at a limit of 200 kW, which the law's test tries only at the default rating.
    site.edit_config("power_w = 500000", "power_w = 510000")
    site.start()
    need(site.cli("set", "--all", "--power", "200kW", quiet=True).returncode == 0, "no limit")
    need(wait_until(lambda: all(each["power_w"] > 190e3 and each["speed_urad_s"] > 1.15e6 for each in site.turbines()), 60), "not at speed")

    def roll_out(*selection):
        site.cli("law", "rollout", "runaway", *selection, quiet=True)
        return sum(each["law"] == "runaway" for each in site.turbines())

    roll_out("--turbine", 0)
    need(wait_until(lambda: "stop" in site.turbines()[0], 30), "the turbine did not trip")
    need(roll_out("--all") == 1, "the trip did not hold the rollout up")
    if "--control" not in sys.argv:
        site.kill(("host", 0))
        need(wait_until(lambda: site.hosts()[3]["whole"] == 10, 15), "the spare did not take over")
    need(site.turbines()[0]["stop"]["cause"] == "overspeed", "the stop has ended")
    listed = [law["tripped"] for law in site.get("laws")["laws"] if law["name"] == "runaway"][0]
    switched = roll_out("--all")
    time.sleep(3)
    stopped = sum("stop" in each for each in site.turbines())
    return switched > 1, f"/laws lists {listed} as tripped; after the repeat {switched} turbines have the law, and {stopped} of 10 are in a safe stop"


run(case)
