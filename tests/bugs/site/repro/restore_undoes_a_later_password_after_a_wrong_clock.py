#!/usr/bin/env python3
"""A gateway once ran with its wall clock a day ahead. Later ada gets a second password, and a backup is taken. The gateways
then go back to copies of their disks from before all that, and ada is given a third password, as the second has leaked. The restore
must not bring the second back. With --control the clock was never wrong. Needs libfaketime."""
import glob, shutil, sys, time
from site_rig import *

FIRST, LEAKED, NEWEST = "her first password\n", "the password that leaked\n", "another password entirely\n"
GATEWAYS = [("gateway", 0), ("gateway", 1)]


def case():
    site = Site(turbines=3, hosts=3)
    library = need(glob.glob("/usr/lib/*/faketime/libfaketime.so.1"), "no libfaketime")[0]

    def await_gateways():
        site.deploy()
        time.sleep(1)
        need(wait_until(lambda: all(site.get("gateways", n)["ledger"] == "current" for n in (0, 1)), 15), "not current")

    def must(*words, **options):
        need(site.cli(*words, quiet=True, **options).returncode == 0, f"no {words[0]}")

    site.start()
    await_gateways()
    must("account", "add", "ada", "--role", "engineer", typed=FIRST)
    site.terminate(*GATEWAYS)
    for gateway in GATEWAYS:
        shutil.copytree(site.data(gateway), site.home(gateway) / "copy")
    site.launch(GATEWAYS[0], LD_PRELOAD=library, FAKETIME="+0" if "--control" in sys.argv else "+1d", FAKETIME_DONT_FAKE_MONOTONIC="1")
    await_gateways()
    must("logbook", "add", "an entry under the wrong clock")
    site.terminate(GATEWAYS[0])
    await_gateways()
    must("account", "reset", "ada", typed=LEAKED)
    must("backup", backup := site.folder / "tidal.backup")

    site.kill(*GATEWAYS)
    for gateway in GATEWAYS:
        shutil.rmtree(site.data(gateway))
        shutil.move(site.home(gateway) / "copy", site.data(gateway))
    await_gateways()
    must("account", "reset", "ada", typed=NEWEST)
    must("restore", backup, "--ledgers")
    time.sleep(1)
    works = [name for name, typed in (("newest", NEWEST), ("leaked", LEAKED)) if site.cli("login", "ada", typed=typed, quiet=True).returncode == 0]
    return works != ["newest"], f"after the restore the password that works is {works}"


run(case)
