#!/usr/bin/env python3
"""P1: cycles do not go back when a turbine loses its disk, if its replicas keep theirs.

Host 2 is off while the site runs on the other two. Then the power fails, the plant's disk is lost,
and host 2 boots five seconds before the others. Every replica has kept its disk.

Host 2 must have been away for over an hour of array time. A restart of the site takes that leap, so
the case need not wait. With --control, host 0 boots first."""

import re
import time
from collections import Counter

from _site import PLANT, RUNNING, NotSetUp, run_case, small_site


def case(control):
    with small_site() as site:
        site.start()
        site.require_service()
        site.stop()

        for machine in site.addresses:
            if machine != site.hosts[2]:
                site.launch(machine)
        site.require(lambda row: row.get("state") == "held", "a blocked cold start")
        time.sleep(4)
        for turbine in range(site.turbines):
            advice = re.search(
                r"(force-cold-start .*) --dir", site.cli("status", "--turbine", turbine)[1]
            )
            site.cli(*advice[1].split())
        site.require(lambda row: row.get("state") in RUNNING, "service on two hosts")
        time.sleep(10)
        before = [row["cycle"] for row in site.rows()]
        site.kill(PLANT, *(machine for machine in site.services if machine != PLANT))
        site.erase(PLANT)

        first = site.hosts[0 if control else 2]
        for machine in [first, PLANT, *site.gateways]:
            site.launch(machine)
        time.sleep(5)
        for host in site.hosts:
            if host != first:
                site.launch(host)
        site.require(lambda row: row.get("whole_replicas") == 3, "the cold start")
        site.require(lambda row: row.get("state") == "safe_stop", "the unproven stop")
        time.sleep(1)
        site.cli("restart", "--all")
        site.require_service()
        after = [row["cycle"] for row in site.rows()]
        time.sleep(3)
        site.stop()

        commands = site.exported("commands.csv")
        obeyed = Counter(
            (row["turbine"], int(row["cycle"]))
            for row in commands
            if row["kind"] == "control" and row["reason"] == "accepted"
        )
        if not obeyed:
            raise NotSetUp("no command is on record")
        twice = sorted(key for key, count in obeyed.items() if count > 1)
        print(f"cycles before the power cut: {before}; once running again: {after}")
        for row in commands:
            if twice and (row["turbine"], int(row["cycle"])) == twice[0]:
                print(row)
        went_back = any(new <= old for old, new in zip(before, after))
        if twice or went_back:
            return True, f"cycles went back, and {len(twice)} have two accepted commands"
        return False, "no cycle came again"


run_case(case)
