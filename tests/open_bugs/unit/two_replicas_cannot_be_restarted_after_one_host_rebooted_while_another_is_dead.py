#!/usr/bin/env python3
"""After two replicas fail, an operator's restart must do, since one survivor can bring others back.

Host 0 is dead. Host 1 reboots, which takes four seconds. Host 2, the plant and the gateways run
throughout, and no disk is lost. An operator then restarts one turbine and locks another. With
--control, host 1 is back after a second."""

import time

from _site import RUNNING, run_case, small_site, wait_until


def case(control):
    with small_site() as site:
        site.start()
        site.require_service()
        site.kill(site.hosts[0])
        time.sleep(1)
        site.kill(site.hosts[1])
        time.sleep(1 if control else 4)
        site.launch(site.hosts[1])
        site.await_rows(lambda row: row.get("whole_replicas") == 2, 15)
        print("with two hosts up:", site.states())
        print("restart:", site.cli("restart", "--turbine", 0))
        status, text = site.cli("lock", "--turbine", 1, "--reason", "divers")
        print("lock:", (status, text))
        if not wait_until(lambda: site.states()[0] in RUNNING, 5, 0.1) or status != 0:
            return (
                True,
                "a unit with its survivor and a second replica takes no restart and no lock",
            )
        return False, "the restart and the lock were taken"


run_case(case)
