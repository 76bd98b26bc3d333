#!/usr/bin/env python3
"""`tidal upgrade` stops a gateway, which does not come back, as with a bad package. It says to run it again, to go on or to
roll back. That run must restart the gateway. With --control it is a host that does not come back."""
import subprocess, sys, time
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    asked = site.folder / "asked"
    restart = f"echo $TIDAL_ROLE $TIDAL_INDEX > {asked}.new; mv {asked}.new {asked}; while test -e {asked}; do sleep 0.05; done"

    def upgrade(stays_down):
        words = site.command("upgrade", "--config", site.site / "array.toml", "--even-if-current", "--timeout", "6s", "--restart", restart)
        command = subprocess.Popen(words, env=site.environment())
        while command.poll() is None:
            if asked.exists():
                role, number = asked.read_text().split()
                machine = (role, int(number))
                if machine in site.services:
                    site.terminate(machine)
                if machine != stays_down:
                    site.launch(machine)
                asked.unlink()
            time.sleep(0.02)
        return command.returncode

    victim = ("host", 1) if "--control" in sys.argv else ("gateway", 0)
    need(upgrade(victim) == 1 and victim not in site.services, "the first run did not stop there")
    status = upgrade(None)
    return status != 0, f"after a run that stopped at {victim}, the next exits with {status}"


run(case)
