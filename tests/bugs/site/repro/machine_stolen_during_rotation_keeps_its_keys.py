#!/usr/bin/env python3
"""A rotation has taken two of its steps when gateway 1 is stolen, so the playbook stops. The gateway is replaced, the
playbook is run to its end, and the site token is replaced, all as the manual says. The thief then starts the stolen
machine in the replacement's place. It must be shut out. With --control no rotation was under way at the theft."""
import json, shutil, subprocess, sys, time
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    gateway = ("gateway", 1)

    def reload_all():
        need(all(site.reload_machine(machine) == 0 for machine in site.address), "a reload failed")

    def step():
        said = site.cli("keys", "rotate", quiet=True).stdout
        reload_all()
        return "They accept one key" in said

    for _ in range(0 if "--control" in sys.argv else 2):
        step()
    site.kill(gateway)
    loot = shutil.move(site.home(gateway), site.folder / "stolen")
    site.deploy()
    need(wait_until(lambda: site.get("summary", 1)["commanded"] == 3, 15), "the replacement does not serve")
    site.cli("keys", "write", quiet=True)  # as rotate-keys.yml
    reload_all()
    need(any(step() and number >= 3 for number in range(1, 6)), "the rotation did not end")
    (site.site / "gateway.token").unlink()  # as security.md replaces the site token
    site.edit_config()
    site.deploy()
    for number in (0, 1):
        site.restart(("gateway", number))
    need(wait_until(lambda: all(site.get("summary", n)["commanded"] == 3 for n in (0, 1)), 15), "no gateway serves")

    site.kill(gateway)
    shutil.rmtree(site.home(gateway))
    shutil.move(loot, site.home(gateway))
    site.launch(gateway)
    time.sleep(4)
    url = json.loads((site.site / "access.json").read_text())["gateways"][1]
    status = subprocess.run([TIDAL, "set", "--all", "--stop", "--gateway", url, "--token-file", site.home(gateway) / "gateway.token"]).returncode
    time.sleep(0.5)
    run_flags = [each["run"] for each in site.turbines()]
    return not all(run_flags), f"after the rotation, the stolen machine's order to stop exits with {status}, and the turbines have run={run_flags}"


run(case)
