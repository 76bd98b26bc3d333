#!/usr/bin/env python3
"""Turbines are retired until a host has no replica. `tidal upgrade` must restart it all the same, before it
says that every host runs the new build. With --control no turbine is retired. Needs another build's
`tidal` as OLD_TIDAL."""
import os, subprocess, sys, time
from pathlib import Path
from site_rig import *


def case():
    old = Path(need(os.environ.get("OLD_TIDAL"), "OLD_TIDAL is not set"))
    site = Site(turbines=3, hosts=7, tidal=old)
    site.start()
    site.tidal = TIDAL
    if "--control" not in sys.argv:
        need(site.cli("retire", "--turbine", 2, "--reload", site.reload).returncode == 0, "no retirement")
        need(any(each["replicas"] == 0 for each in site.hosts()), "every host has a replica")
    asked = site.folder / "asked"
    restart = f"echo $TIDAL_ROLE $TIDAL_INDEX > {asked}.new; mv {asked}.new {asked}; while test -e {asked}; do sleep 0.05; done"
    upgrade = subprocess.Popen(site.command("upgrade", "--config", site.site / "array.toml", "--restart", restart), env=site.environment())
    left = {each for each in site.address if each != PLANT}
    while upgrade.poll() is None:
        if asked.exists():
            role, number = asked.read_text().split()
            site.restart((role, int(number)))
            left.discard((role, int(number)))
            asked.unlink()
        time.sleep(0.02)
    need(upgrade.returncode == 0, "the upgrade failed")
    return bool(left), f"the upgrade exits with 0; still on the old build: {sorted(left)}"


run(case)
