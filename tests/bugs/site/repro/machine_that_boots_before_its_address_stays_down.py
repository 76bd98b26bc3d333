#!/usr/bin/env python3
"""A host, a spare, a gateway and a plant start before their machines have their addresses, as after a power cut in which the switch is slower.
Each is started again as the units in deploy/systemd say, which is never after status 2. Once the addresses are there, the array must come up.
With --control they are there from the start. Needs a network namespace of its own."""
import subprocess, sys, time
from site_rig import *


class SiteOnALink(Site):
    def new_address(self, last):
        return f"10.77.0.{last}"


def case():
    site = SiteOnALink(turbines=2, hosts=3, spares=1, gateways=1)

    def add_addresses():
        for address in site.address.values():
            subprocess.run(["ip", "address", "replace", f"{address}/32", "dev", "lo"], check=True)

    if "--control" in sys.argv:
        add_addresses()
    site.deploy()
    time.sleep(3)
    statuses = {machine: service.poll() for machine, service in site.services.items()}
    add_addresses()
    for machine, status in statuses.items():
        if status not in (None, 2):
            site.launch(machine)
    time.sleep(5)
    down = [machine for machine, service in site.services.items() if service.poll() is not None]
    return bool(down), f"the first exit statuses are {list(statuses.values())}, and {len(down)} machines stay down"


run(case)
