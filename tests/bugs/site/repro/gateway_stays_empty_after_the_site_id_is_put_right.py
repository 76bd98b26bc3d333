#!/usr/bin/env python3
"""The site starts once with another site_id, as after its folder was made anew. The hosts' logs say to set the id back, and the engineer does.
The setpoints return. So must the accounts, the logbook and the trail. With --control the id stays the same through both restarts."""
import re, sys, time
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)

    def start():
        site.start()
        need(wait_until(lambda: site.get("gateways")["ledger"] == "current", 10), "not current")

    start()
    need(site.cli("set", "--all", "--power", "123kW", quiet=True).returncode == 0, "no limit")
    need(site.cli("account", "add", "olga", "--role", "operator", typed="correct horse battery\n").returncode == 0, "no account")
    need(site.cli("logbook", "add", "gearbox is noisy", quiet=True).returncode == 0, "no entry")
    time.sleep(2)
    own = re.search(r"site_id = \d+", (site.site / "array.toml").read_text())[0]
    other = own if "--control" in sys.argv else "site_id = 7"
    site.terminate(*list(site.services))
    site.edit_config(own, other)
    site.deploy()
    time.sleep(4)
    say(*[line for line in site.log(("host", 0)).splitlines() if "site_id" in line][:1])
    site.terminate(*list(site.services))
    site.edit_config(other, own)
    start()
    accounts, entries = [each["name"] for each in site.get("accounts")["accounts"]], len(site.get("logbook")["entries"])
    folders = sorted(folder.name for folder in site.data(("gateway", 0)).glob("gateway-*"))
    return not accounts or not entries, (f"the limit is {site.turbines()[0]['power_limit_w']} W; the gateways say `current`, with the accounts {accounts} "
                                         f"and {entries} logbook entries; gateway 0 has the folders {folders}")


run(case)
