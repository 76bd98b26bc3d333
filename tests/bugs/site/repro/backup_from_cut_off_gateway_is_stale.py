#!/usr/bin/env python3
"""Gateway 0 of three is cut from the other two. Through gateway 1 an account is removed, another is made, and the logbook
gets an entry; each is `saved`. A backup that exits with 0 must hold all that: every disk is lost, and it is restored.
With --two the site has two gateways. With --control nothing is cut. Needs nft."""
import json, shutil, subprocess, sys, time
from site_rig import *

PASSWORD = "correct horse battery\n"


def case():
    gateways = 2 if "--two" in sys.argv else 3
    site = Site(turbines=3, hosts=3, gateways=gateways)
    site.start()
    need(wait_until(lambda: all(site.get("gateways", n)["ledger"] == "current" for n in range(gateways)), 10), "not current")
    need(site.cli("account", "add", "mallory", "--role", "engineer", typed=PASSWORD).returncode == 0, "no account")
    if "--control" not in sys.argv:
        rules = f"ip daddr {site.address['gateway', 0]} tcp dport 19000 drop\n"
        # On loopback every call comes from 127.0.0.1, so gateway 0's own calls are told by their group.
        site.restart(("gateway", 0), prefix=["--regid", "4242", "--clear-groups"])
        need(wait_until(lambda: site.get("gateways")["ledger"] == "current", 10), "not current")
        time.sleep(1)
        rules += "meta skgid 4242 tcp dport 19000 drop\n"
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"table ip cut {{\nchain c {{\ntype filter hook output priority 0\n{rules}}}\n}}\n")
    time.sleep(3)
    second = ["--gateway", json.loads((site.site / "access.json").read_text())["gateways"][1], "--token-file", site.site / "gateway.token"]
    for words in (["account", "remove", "mallory"], ["account", "add", "ada", "--role", "engineer"], ["logbook", "add", "divers due"]):
        done = subprocess.run([TIDAL, *words, *second, "--json"], input=PASSWORD, text=True, capture_output=True)
        say(*words[:2], json.loads(done.stdout).get("outcome"))
    time.sleep(10)
    shown = lambda: ([each["name"] for each in site.get("accounts", 1)["accounts"]], "divers" in json.dumps(site.get("logbook", 1)))
    before = shown()
    need(before == (["ada"], True), f"the changes are not in force: {before}")
    say("gateway 0:", site.get("gateways"))
    backup = site.folder / "tidal.backup"
    if status := site.cli("backup", backup).returncode:
        return False, f"the backup exits with {status}"
    site.kill(*list(site.services))
    subprocess.run(["nft", "delete table ip cut"], capture_output=True)
    for machine in site.address:
        shutil.rmtree(site.data(machine))
    site.start()
    need(site.cli("restore", backup, "--setpoints", "--ledgers").returncode == 0, "no restore")
    time.sleep(1)
    after = shown()
    return after != before, (f"10 s before a backup that exits with 0, the accounts were {before[0]}; it restores {after[0]}, "
                             f"and the logbook's entry is {'there' if after[1] else 'lost'}")


run(case)
