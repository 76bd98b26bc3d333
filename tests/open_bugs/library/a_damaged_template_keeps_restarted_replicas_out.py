"""A bit flips in the template from which a host copies a library, and one of its replicas restarts.
It must reintegrate (G2, D2). In the control no bit flips."""

import signal
import time

from _damage import TO_FIXED_FLOOR, damage, floors_on, roll_out
from _site import CONTROL, farm, launcher, main, need


def case():
    with farm(3) as site:
        roll_out(site)
        time.sleep(2)
        templates = [(pid, at) for pid, at, calls in floors_on(site, site.hosts[0]) if not calls]
        need(templates, "found no template")
        for pid, at in [] if CONTROL else templates:
            damage(pid, at + TO_FIXED_FLOOR)
        launcher.send_signal(site.pids(site.replicas_on(0)[:1]), signal.SIGKILL)
        time.sleep(20)
        whole = site.turbines_now()[0]["whole_replicas"]
        return whole < 3, f"20 s after the restart the unit has {whole} replicas"


main(case)
