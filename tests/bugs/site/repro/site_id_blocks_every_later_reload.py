#!/usr/bin/env python3
"""A site from before there were ids is given a `site_id` as the manual says: choose a number, and restart
the hosts in turn. A key rotation and a growth must still work in service. With --control no id is given."""
import re, sys
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)
    site.edit_config(re.search(r"site_id = \d+", (site.site / "array.toml").read_text())[0], "# no id")
    site.start()
    if "--control" not in sys.argv:
        site.edit_config("# no id", "site_id = 77")
    site.deploy()
    for host in range(3):
        need(wait_until(lambda: site.cli("drain", host, quiet=True).returncode == 0, 20), "no drain")
        site.restart(("host", host))
        need(site.cli("wait", host, quiet=True).returncode == 0, "no rejoin")
        site.cli("undrain", host, quiet=True)
    need(site.cli("keys", "rotate", quiet=True).returncode == 0, "no rotation")
    refusing = [machine for machine in site.address if site.reload_machine(machine) != 0]
    for machine in refusing:
        say(machine, site.log(machine).splitlines()[-1])
    growth = site.cli("grow", "--turbines", 4, "--reload", site.reload).returncode
    return bool(refusing or growth), f"the rotation's first step is refused by {refusing}, and a growth exits with {growth}"


run(case)
