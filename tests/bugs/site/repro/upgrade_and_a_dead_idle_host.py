#!/usr/bin/env python3
"""A retirement leaves a host without a replica, and with --dead that host dies. `tidal upgrade` must skip it, as the manual says of a lost
host, and go on to the gateways. Otherwise the host is alive, but does not come back from its restart: the upgrade
must not call it back in service. With --control the idle host is a spare."""
import subprocess, sys, time
from site_rig import *


def case():
    is_spare, stays_down = "--control" in sys.argv, "--dead" not in sys.argv
    site, idle = Site(turbines=2 if is_spare else 3, hosts=6 if is_spare else 7, spares=int(is_spare)), ("host", 6)
    site.start()
    if not is_spare:
        need(site.cli("retire", "--turbine", 2, "--reload", site.reload, quiet=True).returncode == 0, "no retirement")
    need(site.hosts()[6]["replicas"] == 0, "host 6 has a replica")
    time.sleep(2)
    if not stays_down:
        site.kill(idle)
        time.sleep(12)
    asked, restarted = site.folder / "asked", set()
    restart = f"echo $TIDAL_ROLE $TIDAL_INDEX > {asked}.new; mv {asked}.new {asked}; while test -e {asked}; do sleep 0.05; done"
    if not stays_down:
        restart = f"test $TIDAL_ADDRESS != {site.address[idle]} || exit 255; {restart}"  # as ssh does
    words = site.command("upgrade", "--config", site.site / "array.toml", "--even-if-current", "--timeout", "6s", "--restart", restart)
    upgrade = subprocess.Popen(words, env=site.environment())
    while upgrade.poll() is None:
        if asked.exists():
            role, number = asked.read_text().split()
            site.terminate(machine := (role, int(number)))
            if machine != idle:
                site.launch(machine)
            restarted.add(machine)
            asked.unlink()
        time.sleep(0.02)
    gateways = sum(role == "gateway" for role, _ in restarted)
    return (upgrade.returncode == 0) == stays_down, f"host 6 is down; the upgrade exits with {upgrade.returncode}, and has restarted {gateways} gateways"


run(case)
