#!/usr/bin/env python3
"""The keys are rotated by hand. The engineer is interrupted after the first `tidal keys rotate`, and later runs it again, and reloads. That is
refused, so the step is taken back as the manual says, and the playbook's steps are followed. Then one host reboots, and must rejoin. With --control it is run once."""
import sys, time
from concurrent.futures import ThreadPoolExecutor
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    reload_all = lambda: list(ThreadPoolExecutor(9).map(site.reload_machine, site.address))
    for _ in range(1 if "--control" in sys.argv else 2):
        site.cli("keys", "rotate", quiet=True)
    by_hand = reload_all()
    if any(by_hand) and (earlier := site.site / "site.key.earlier").exists():
        earlier.replace(site.site / "site.key")
    site.cli("keys", "write", quiet=True)  # as rotate-keys.yml begins; it goes no further unless these reloads succeed
    by_playbook = reload_all()
    host = ("host", 0)
    site.terminate(host)
    site.deploy([host])
    time.sleep(1)
    rejoined = site.cli("wait", 0, "--timeout", "8s", quiet=True).returncode == 0
    return any(by_playbook) or not rejoined, (f"reloads exit with {by_hand}, and in the playbook with {by_playbook}; "
                                               f"a rebooted host says: {site.log(host).splitlines()[-1]}")


run(case)
