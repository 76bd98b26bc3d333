#!/usr/bin/env python3
"""In an unfinished upgrade, a law trips the one turbine that it is tried on, and so `tidal law rollout --all` switches no other. Then the
format is raised. The rollout must still switch none. With --control the format is not raised. Needs the target `promise_laws`."""
import sys, time
from site_rig import *


def case(restarts_gateways=False):
    site = Site(turbines=10, hosts=3, tidal=ROOT / "build/promise_laws/tidal")
    # The law fails at a limit of 200 kW, which the law's test tries only at the default rating.
    site.edit_config("power_w = 500000", "power_w = 510000")
    site.start(TIDAL_ACT_AS_OLDER_BUILD="1")

    def restart(kind):
        for machine in [each for each in site.address if each[0] == kind]:
            site.restart(machine)
            time.sleep(2)
            need(wait_until(lambda: all(each["whole_replicas"] == 3 for each in site.turbines()), 20), "a machine did not come back")

    def roll_out(*selection):
        site.cli("law", "rollout", "runaway", *selection, quiet=True)
        return sum(each["law"] == "runaway" for each in site.turbines())

    restart("host")
    restart("gateway")
    site.await_health()
    need(site.cli("set", "--all", "--power", "200kW", quiet=True).returncode == 0, "no limit")
    need(wait_until(lambda: all(each["power_w"] > 190e3 and each["speed_urad_s"] > 1.15e6 for each in site.turbines()), 60), "not at speed")
    roll_out("--turbine", 0)
    need(wait_until(lambda: "stop" in site.turbines()[0], 30), "the turbine did not trip")
    need(roll_out("--all") == 1, "the trip did not hold the rollout up")
    need(site.turbines()[0]["format"] == 10, "the format is raised already")
    if "--control" not in sys.argv:
        need(site.cli("raise-format").returncode == 0, "the raise is refused")
    if restarts_gateways:
        restart("gateway")
    need(site.turbines()[0]["stop"]["cause"] == "overspeed", "the stop has ended")
    switched = roll_out("--all")
    return switched > 1, f"after the repeat {switched} of 10 turbines have the law"


if __name__ == "__main__":
    run(case)
