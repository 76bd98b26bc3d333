#!/usr/bin/env python3
"""A growth has added a second plant with one turbine. That plant dies, and its turbine is retired, for which the plant's service is
started again. Nothing is lost any more, so the high alarm `plant_lost` must return to normal. With --control the turbine is not retired."""
import sys, time
from site_rig import *

SECOND = ("plant", 1)


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    site.address[SECOND] = site.new_address(221)
    grow = ["grow", "--turbines", 4, "--plants", site.address[SECOND], "--reload", site.reload]
    site.cli(*grow, quiet=True)  # which stops at the machine that is not yet deployed
    site.deploy([SECOND])
    time.sleep(1.5)
    need(site.cli(*grow, quiet=True).returncode == 0, "no growth")
    is_lost = lambda: [each["id"] for each in site.get("alarms")["alarms"] if each["active"] and each["id"].startswith("plant_lost")]
    site.kill(SECOND)
    need(wait_until(is_lost, 20), "no alarm")
    retire = ["retire", "--turbine", 3, "--reload", site.reload]
    if "--control" not in sys.argv:
        site.cli(*retire, quiet=True)  # which stops at the dead machine
    site.deploy([SECOND])
    time.sleep(1.5)
    if "--control" not in sys.argv:
        need(site.cli(*retire).returncode == 0, "no retirement")
    wait_until(lambda: not is_lost(), 25)
    return bool(is_lost()), f"with every machine up, the active alarms of a lost plant are {is_lost()}"


run(case)
