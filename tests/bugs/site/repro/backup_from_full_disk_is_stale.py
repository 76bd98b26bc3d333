#!/usr/bin/env python3
"""The disk of gateway 0 fills up. An account is then removed, another is made, and the logbook gets an
entry. A backup that exits with 0 must hold all that: every disk is lost, and it is restored. With
--three the site has three gateways, so that each change is `saved`. With --control the disk has room."""
import contextlib, json, shutil, subprocess, sys, time
from site_rig import *

PASSWORD = "correct horse battery\n"


def case():
    gateways = 3 if "--three" in sys.argv else 2
    site = Site(turbines=3, hosts=3, gateways=gateways)
    disk = site.data(("gateway", 0))
    disk.mkdir(parents=True)
    need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk]).returncode == 0, "no tmpfs")
    try:
        site.start()
        need(wait_until(lambda: all(site.get("gateways", n)["ledger"] == "current" for n in range(gateways)), 10), "not current")
        need(site.cli("account", "add", "mallory", "--role", "engineer", typed=PASSWORD).returncode == 0, "no account")
        if "--control" not in sys.argv:
            with contextlib.suppress(OSError), open(disk / "filler", "wb", buffering=0) as filler:
                while True:
                    filler.write(bytes(4096))
            for _ in range(100):  # until the room that the files had reserved is used up
                site.cli("logbook", "add", "routine " * 200, quiet=True)
                if site.get("gateways")["disk"] == "failing":
                    break
            need(site.get("gateways")["disk"] == "failing", "the disk does not fail")
        site.cli("account", "remove", "mallory", "--json")
        site.cli("account", "add", "ada", "--role", "engineer", "--json", typed=PASSWORD)
        site.cli("logbook", "add", "divers due at slack water", "--json")
        time.sleep(3)
        shown = lambda: ([each["name"] for each in site.get("accounts", 1)["accounts"]],
                         "divers" in json.dumps(site.get("logbook", 1)))
        before = shown()
        need(before == (["ada"], True), f"the changes are not in force: {before}")
        say("gateway 0:", {key: value for key, value in site.get("gateways").items() if key != "gateways"})
        backup = site.folder / "tidal.backup"
        if status := site.cli("backup", backup).returncode:
            return False, f"the backup exits with {status}"
        site.kill(*list(site.services))
    finally:
        subprocess.run(["umount", "--lazy", disk])
    for machine in site.address:
        shutil.rmtree(site.data(machine))
    site.start()
    need(site.cli("restore", backup, "--setpoints", "--ledgers").returncode == 0, "no restore")
    time.sleep(1)
    after = shown()
    return after != before, (f"3 s before a backup that exits with 0, the accounts were {before[0]}; it restores {after[0]}, "
                             f"and the logbook's entry is {'there' if after[1] else 'lost'}")


run(case)
