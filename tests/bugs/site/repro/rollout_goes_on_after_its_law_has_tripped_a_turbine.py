#!/usr/bin/env python3
"""A law passes `tidal law test`, but in service it lets the rotor run away, and the first turbine trips on overspeed while the
rollout watches it. The rollout must stop there. With --control the law crashes instead. Needs the target `promise_laws`."""
import sys, time
from site_rig import *


def case():
    site = Site(turbines=10, hosts=3, tidal=ROOT / "build/promise_laws/tidal")
    # These laws fail at a limit of 200 kW, which the law's test tries only at the default rating.
    site.edit_config("power_w = 500000", "power_w = 510000")
    site.start()
    need(site.cli("set", "--all", "--power", "200kW", quiet=True).returncode == 0, "no limit")
    need(wait_until(lambda: all(each["power_w"] > 190e3 and each["speed_urad_s"] > 1.15e6 for each in site.turbines()), 60), "not at speed")
    rollout = subprocess.Popen(site.command("law", "rollout", "crashing" if "--control" in sys.argv else "runaway", "--all"), stdout=subprocess.DEVNULL)
    need(wait_until(lambda: "stop" in site.turbines()[0], 60, 0.02), "the first turbine did not trip")
    switched = sum(each["law"] != "pitch_and_brake" for each in site.turbines())
    need(switched < 10, "it tripped too late for the rollout to see")
    status = rollout.wait()
    time.sleep(2)
    causes = [each["stop"]["cause"] for each in site.turbines() if "stop" in each]
    at_end = sum(each["law"] != "pitch_and_brake" for each in site.turbines())
    return status == 0 or at_end > switched, (f"the first turbine tripped when {switched} had the law; the rollout went on to {at_end}, exits with {status}, "
                                              f"and {len(causes)} of 10 turbines are in a safe stop ({', '.join(set(causes))})")


run(case)
