#!/usr/bin/env python3
"""Every disk is lost. Olga's account is made again, and she locks a turbine. The backup, which has her
earlier account, is then restored. She must still be able to remove her lock. With --control nothing is restored."""
import shutil, sys
from site_rig import *

PASSWORD = "correct horse battery\n"


def case():
    site = Site(turbines=3, hosts=3)

    def start_with_olga():
        site.start()
        need(wait_until(lambda: site.get("gateways")["ledger"] == "current", 10), "not current")
        need(site.cli("account", "add", "olga", "--role", "operator", typed=PASSWORD).returncode == 0, "no account")

    start_with_olga()
    backup = site.folder / "tidal.backup"
    need(site.cli("backup", backup).returncode == 0, "no backup")
    site.kill(*list(site.services))
    for machine in site.address:
        shutil.rmtree(site.data(machine))
    start_with_olga()
    need(site.cli("login", "olga", typed=PASSWORD).returncode == 0, "no login")
    need(site.cli("lock", "--turbine", 1, "--reason", "divers").returncode == 0, "no lock")
    if "--control" not in sys.argv:
        words = site.command("restore", backup, "--ledgers")
        elsewhere = site.environment() | {"XDG_STATE_HOME": str(site.folder / "engineer")}
        need(subprocess.run(words, env=elsewhere).returncode == 0, "no restore")
    unlock = site.cli("unlock", "--turbine", 1)
    holders = [each["holder"] for each in site.get("locks")["locks"]]
    return bool(holders), f"her unlock exits with {unlock.returncode}, and leaves the locks of {holders}"


run(case)
