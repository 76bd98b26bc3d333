#!/usr/bin/env python3
"""A spare is off while the others are upgraded and the format is raised, and then starts with the previous build. No unit would take it, so it
must not be shown as a sound idle spare. With --control it starts with the new build."""
import sys, time
from site_rig import *

SPARE = ("host", 3)


def case():
    site = Site(turbines=2, hosts=3, spares=1)
    site.start(TIDAL_ACT_AS_OLDER_BUILD="1")
    site.terminate(SPARE)
    for machine in [each for each in site.services if each != PLANT]:
        site.restart(machine)
        time.sleep(2)
        site.await_health()
    need(site.cli("raise-format").returncode == 0, "the raise is refused")
    site.launch(SPARE, **({} if "--control" in sys.argv else {"TIDAL_ACT_AS_OLDER_BUILD": "1"}))
    need(wait_until(lambda: not site.hosts()[3]["lost"], 20), "the spare is not heard")
    time.sleep(15)
    is_idle = "spare, idle" in site.cli("hosts").stdout
    alarms = [each["kind"] for each in site.get("alarms")["alarms"] if each["active"]]
    looks_sound = is_idle or "spare_lost" not in alarms
    return looks_sound != ("--control" in sys.argv), f"it is {'' if is_idle else 'not '}shown as idle, and the alarms are {alarms}"


run(case)
