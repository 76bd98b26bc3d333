#!/usr/bin/env python3
"""A backup has turbine 0 stopped. An order to run is saved through gateway 1, and `tidal restore --setpoints` begins just after its answer.
If that exits with 0, the turbine must be stopped. 40 tries. With --control the order goes through gateway 0, which the restore reads."""
import json, sys, time, urllib.request
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    backup = site.folder / "tidal.backup"
    stop = lambda: need(site.cli("set", "--turbine", 0, "--stop", quiet=True).returncode == 0, "no stop")
    stop()
    need(wait_until(lambda: site.cli("backup", backup, quiet=True).returncode == 0, 5), "no backup")
    access = json.loads((site.site / "access.json").read_text())
    order = urllib.request.Request(access["gateways"][0 if "--control" in sys.argv else 1] + "/api/v1/setpoints",
                                   b'{"turbines": [0], "run": true}', {"Authorization": "Bearer " + access["token"]})
    opener, running = urllib.request.build_opener(urllib.request.ProxyHandler({})), 0
    for attempt in range(40):
        time.sleep(0.3 + attempt * 0.007)
        need(json.load(opener.open(order))["results"][0]["outcome"] == "saved", "not saved")
        status = site.cli("restore", backup, "--setpoints", quiet=True).returncode
        time.sleep(0.5)
        if site.turbines()[0]["run"]:
            running += status == 0
            stop()
    return running > 0, f"{running} of 40 restores exited with 0, and left the turbine running"


run(case)
