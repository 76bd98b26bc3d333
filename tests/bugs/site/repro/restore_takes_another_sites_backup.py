#!/usr/bin/env python3
"""An engineer keeps two sites, and gives one the other's backup. Both have a `site_id`. The restore must not replace this
site's account and webhook, nor start its turbines. With --control it is the site's own backup."""
import sys, time
from site_rig import *

HERE, THERE = "the password of this site\n", "the password of the other\n"


def case():
    def prepare(role, password, hook, *orders):
        site = Site(turbines=3, hosts=3)
        site.start()
        need(wait_until(lambda: site.get("gateways")["ledger"] == "current", 10), "not current")
        for words in (["account", "add", "ada", "--role", role], ["webhook", "set", f"http://127.0.0.1:9/{hook}"], *orders,
                      ["backup", site.folder / "tidal.backup"]):
            need(site.cli(*words, typed=password, quiet=True).returncode == 0, f"no {words[0]}")
        return site

    site = prepare("viewer", HERE, "here", ["set", "--all", "--stop"])
    other = prepare("engineer", THERE, "there", ["export-limit", "0.3"])
    other.kill(*list(other.services))
    source = site if "--control" in sys.argv else other
    status = site.cli("restore", source.folder / "tidal.backup", "--setpoints", "--ledgers").returncode
    time.sleep(2)
    seen = (site.get("accounts")["accounts"][0]["role"], "/here" in site.cli("webhook", quiet=True).stdout,
            [each.get("run") for each in site.turbines()], site.cli("login", "ada", typed=HERE, quiet=True).returncode)
    site.cli("export-limit")
    return seen != ("viewer", True, [False] * 3, 0), f"the restore exits with {status}; (ada's role, own webhook, run, exit of her login) = {seen}"


run(case)
