#!/usr/bin/env python3
"""Host 3 is down, so rotate-keys.yml is run with --limit '!ADDRESS', as the manual says. The host comes back before the second step.
The manual's remedies, reload.yml for that host and the playbook again, must finish the rotation. With --control it comes back after the last step."""
import sys, time
from concurrent.futures import ThreadPoolExecutor
from site_rig import *

LATE = ("host", 3)


def case():
    site = Site(turbines=4, hosts=4)
    site.start()
    site.kill(LATE)
    others = [machine for machine in site.address if machine != LATE]

    def reload(machines):
        with ThreadPoolExecutor(10) as pool:
            return not any(list(pool.map(site.reload_machine, machines)))

    def playbook(machines, after_first_step=lambda: None):
        site.cli("keys", "write", quiet=True)
        if not reload(machines):
            return False
        for step in range(1, 6):
            said = site.cli("keys", "rotate", quiet=True).stdout
            if not reload(machines):
                return False
            if step == 1:
                after_first_step()
            if step >= 3 and "They accept one key" in said:
                return True

    def come_back():
        site.launch(LATE)
        time.sleep(3)

    if "--control" in sys.argv:
        need(playbook(others), "the rotation failed")
        site.deploy([LATE])
        time.sleep(3)
    else:
        say("with --limit:", playbook(others, come_back))
    tried = {"reload.yml for it": reload([LATE]), "the playbook": playbook(list(site.address)), "the playbook again": playbook(list(site.address))}
    for machine in (LATE, ("host", 0)):
        say(machine, site.log(machine).splitlines()[-1])
    is_stuck = not tried["the playbook again"]
    if is_stuck:
        site.restart(LATE)
        time.sleep(3)
        tried["after a restart of host 3"] = playbook(list(site.address))
    return is_stuck, f"whether each succeeds: {tried}"


run(case)
