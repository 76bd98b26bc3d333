#!/usr/bin/env python3
"""A gateway once ran for a few seconds with its wall clock a day ahead. Later a backup is taken, and the gateways lose
their disks. An account is made again, as a viewer and with a new password, and the webhook is set anew. The restore
must undo neither. With --control the clock was never wrong. Needs libfaketime."""
import glob, shutil, sys, time
from site_rig import *

OLD, NEW = "the password that leaked\n", "another password entirely\n"
GATEWAYS = [("gateway", 0), ("gateway", 1)]


def case():
    site = Site(turbines=3, hosts=3)
    library = need(glob.glob("/usr/lib/*/faketime/libfaketime.so.1"), "no libfaketime")[0]

    def await_gateways():
        time.sleep(1)
        need(wait_until(lambda: all(site.get("gateways", n)["ledger"] == "current" for n in (0, 1)), 15), "not current")

    def must(*words, **options):
        need(site.cli(*words, quiet=True, **options).returncode == 0, f"no {words[0]}")

    site.start()
    site.restart(GATEWAYS[0], LD_PRELOAD=library, FAKETIME="+0" if "--control" in sys.argv else "+1d", FAKETIME_DONT_FAKE_MONOTONIC="1")
    await_gateways()
    must("logbook", "add", "an entry under the wrong clock")
    site.restart(GATEWAYS[0])
    await_gateways()
    must("account", "add", "ada", "--role", "engineer", typed=OLD)
    must("webhook", "set", "http://127.0.0.1:9/old")
    backup = site.folder / "tidal.backup"
    must("backup", backup)

    site.kill(*GATEWAYS)
    for gateway in GATEWAYS:
        shutil.rmtree(site.data(gateway))
    site.deploy()
    await_gateways()
    must("account", "add", "ada", "--role", "viewer", typed=NEW)
    must("webhook", "set", "http://127.0.0.1:9/new")
    must("restore", backup, "--ledgers")
    time.sleep(1)
    role = site.get("accounts")["accounts"][0]["role"]
    hook = "new" if "/new" in site.cli("webhook", quiet=True).stdout else "old"
    works = [name for name, typed in (("new", NEW), ("old", OLD)) if site.cli("login", "ada", typed=typed, quiet=True).returncode == 0]
    return (role, hook, works) != ("viewer", "new", ["new"]), f"after the restore ada is {role}, the password that works is {works}, and the webhook is the {hook} one"


run(case)
