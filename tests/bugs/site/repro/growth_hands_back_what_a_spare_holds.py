#!/usr/bin/env python3
"""A spare has taken over from host 0, which then returns. Nobody hands its replicas back. Host 1 is retired, which moves replicas.
The spare must still hold all that the plan leaves on host 0. With --control no host is retired."""
import sys
from site_rig import *


def case():
    site = Site(turbines=8, hosts=5, spares=1, spare_after_s=1)
    site.start()
    held = site.hosts()[0]["replicas"]
    site.kill(("host", 0))
    need(wait_until(lambda: site.hosts()[5]["whole"] == held, 15), "the spare did not take over")
    site.launch(("host", 0))
    need(site.cli("wait", 0).returncode == 0, "the host did not return")
    site.await_health()
    if "--control" not in sys.argv:
        need(site.cli("retire", "--host", 1, "--reload", site.reload).returncode == 0, "the retirement failed")
    site.await_health()
    left = site.hosts()[5]["replicas"]
    need(site.cli("hand-back").returncode == 0 and wait_until(lambda: site.hosts()[5]["replicas"] == 0, 5), "the hand-back failed")
    return left < held, f"before the hand-back the spare held {left} of its {held} replicas"


run(case)
