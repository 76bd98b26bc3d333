#!/usr/bin/env python3
"""The gateways' wall clocks are 20 s ahead when ada gets a second password, and a backup is taken. They then go back to
copies of their disks from before that, with the right time, and ada is given a third password, as the second has leaked. Once the
20 s are over the backup is restored, which must not bring the second back. With --control the clocks were never wrong. Needs libfaketime."""
import glob, shutil, sys, time
from site_rig import *

FIRST, LEAKED, NEWEST = "her first password\n", "the password that leaked\n", "another password entirely\n"
GATEWAYS = [("gateway", 0), ("gateway", 1)]
AHEAD_S = 0 if "--control" in sys.argv else 20


def case():
    site = Site(turbines=3, hosts=3)
    library = need(glob.glob("/usr/lib/*/faketime/libfaketime.so.1"), "no libfaketime")[0]

    def await_gateways(**environment):
        site.deploy(**environment)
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
    await_gateways(LD_PRELOAD=library, FAKETIME=f"+{AHEAD_S}", FAKETIME_DONT_FAKE_MONOTONIC="1")
    must("account", "reset", "ada", typed=LEAKED)
    dated = time.time() + AHEAD_S
    site.terminate(*GATEWAYS)
    await_gateways()
    must("backup", backup := site.folder / "tidal.backup")

    site.kill(*GATEWAYS)
    for gateway in GATEWAYS:
        shutil.rmtree(site.data(gateway))
        shutil.move(site.home(gateway) / "copy", site.data(gateway))
    await_gateways()
    must("account", "reset", "ada", typed=NEWEST)
    need(time.time() < dated - 2 or not AHEAD_S, "the third password came too late")
    time.sleep(max(0, dated + 1 - time.time()))
    must("restore", backup, "--ledgers")
    time.sleep(1)
    works = [name for name, typed in (("newest", NEWEST), ("leaked", LEAKED)) if site.cli("login", "ada", typed=typed, quiet=True).returncode == 0]
    return works != ["newest"], f"after the restore the password that works is {works}"


run(case)
