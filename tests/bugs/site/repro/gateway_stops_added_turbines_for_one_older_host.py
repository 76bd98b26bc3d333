#!/usr/bin/env python3
"""A running farm has grown. One host is then replaced, and is given the earlier package, so each unit has one replica that is
refused and two that serve. A gateway is restarted, at most eight times. No turbine may be stopped. With --control the new
host has the new build. OLD_TIDAL is as in the script of NEW-77."""
import os, shutil, sys, time
from pathlib import Path
from site_rig import *


def case():
    old = Path(os.environ.get("OLD_TIDAL", TIDAL))
    as_old = {} if "OLD_TIDAL" in os.environ else {"TIDAL_ACT_AS_OLDER_BUILD": "1"}
    site = Site(turbines=3, hosts=3, tidal=old)  # a config that both builds read
    site.tidal = TIDAL
    site.start()
    need(site.cli("grow", "--turbines", 9, "--reload", site.reload, quiet=True).returncode == 0, "no growth")
    site.await_health()
    need(site.cli("set", "--all", "--power", "300kW", quiet=True).returncode == 0, "no limit")
    host = ("host", 0)
    site.terminate(host)
    shutil.rmtree(site.data(host))
    site.launch(host, **({} if "--control" in sys.argv else {"tidal": old, **as_old}))
    time.sleep(4)
    need(all(each["run"] and each["format"] == 11 for each in site.turbines()), "the farm does not run in format 11")
    for restarts in range(1, 9):
        site.restart(("gateway", 1))
        time.sleep(2)
        if stopped := [each["turbine"] for each in site.turbines() if not each["run"]]:
            break
    why = {each["detail"] for each in site.get("audit")["entries"] if each["who"] == "the gateway" and each["action"] == "setpoints"}
    return bool(stopped), f"after {restarts} restarts of a gateway the turbines {stopped} are ordered to stop: {why}"


run(case)
