#!/usr/bin/env python3
"""The plant of a running site comes back with a disk that has served in another site, such as a test rig, where turbine 0 was locked
and all had later setpoints. It must not take that for its own: either it refuses to start and says why, or its turbines run as they were
told at this site. With --power-cut all machines restart. With --control the new disk is empty."""
import shutil, sys, time
from site_rig import *


def case():
    rig = Site(turbines=3, hosts=3)
    for power in ("123kW", "124kW"):  # so it has been restarted once more than the site
        rig.start()
        need(rig.cli("set", "--all", "--power", power, quiet=True).returncode == 0, "no setpoint on the rig")
        if power == "124kW":
            need(rig.cli("lock", "--turbine", 0, "--reason", "a test", quiet=True).returncode == 0, "no lock on the rig")
        time.sleep(2)
        rig.kill(*list(rig.services))

    site = Site(turbines=3, hosts=3)
    site.start()
    need(site.cli("set", "--all", "--power", "50kW").returncode == 0, "the setpoint was not saved")
    time.sleep(2)
    site.kill(*(list(site.services) if "--power-cut" in sys.argv else [PLANT]))
    shutil.rmtree(site.data(PLANT))
    if "--control" not in sys.argv:
        shutil.copytree(rig.data(PLANT), site.data(PLANT))
    site.deploy()
    time.sleep(10)
    if site.services[PLANT].poll() is not None:
        site.services.pop(PLANT)
        said = site.log(PLANT).splitlines()[-1]
        return "site_id" not in said, f"the plant refuses to start: {said}"
    site.cli("restart", "--all")
    time.sleep(3)
    site.cli("status")
    seen = [(each["state"], each.get("power_limit_w", 0) // 1000, len(each.get("locks", []))) for each in site.turbines()]
    is_wrong = any(state not in ("generating", "starting", "parked") or (kw, locks) != (50, 0) for state, kw, locks in seen)
    return is_wrong, f"each turbine's state, limit in kW and locks: {seen}"


run(case)
