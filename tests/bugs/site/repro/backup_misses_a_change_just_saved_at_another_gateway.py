#!/usr/bin/env python3
"""A limit is saved through gateway 1, and `tidal backup` begins just after its answer. If that exits with 0, the backup must have the limit.
25 tries. With --control the order goes through gateway 0, which the backup reads."""
import json, sys, time, urllib.request
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    backup = site.folder / "tidal.backup"
    need(wait_until(lambda: site.cli("backup", backup, quiet=True).returncode == 0, 10), "no backup")
    access = json.loads((site.site / "access.json").read_text())
    url = access["gateways"][0 if "--control" in sys.argv else 1] + "/api/v1/setpoints"
    opener, missed = urllib.request.build_opener(urllib.request.ProxyHandler({})), 0
    for limit in range(1000, 1025):
        time.sleep(limit % 25 * 0.007)
        body = json.dumps({"turbines": [0], "power_limit_w": limit}).encode()
        answer = json.load(opener.open(urllib.request.Request(url, body, {"Authorization": "Bearer " + access["token"]})))
        need(answer["results"][0]["outcome"] == "saved", "not saved")
        if site.cli("backup", backup, quiet=True).returncode == 0:
            missed += json.loads(backup.read_text().splitlines()[0])["turbines"][0]["setpoints"]["power_limit_w"] != limit
    return missed > 0, f"{missed} of 25 backups lack the limit"


run(case)
