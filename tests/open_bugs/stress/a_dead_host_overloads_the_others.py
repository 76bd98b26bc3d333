"""Ever more turbines, each a device of its own, on three hosts of one core each. A site that misses
no cycle with all its hosts must not miss many once one is dead (P4). The control kills none.

Needs: four cores to fill at real-time priority.
"""

import time
from pathlib import Path

from _site import CORES, NotSetUp, OwnCoresSite, new_site, run_case, wait_until
from harness.bridged_site import CLONE_NEWNET, LIBC, checked

SIZES = range(140, 260, 10)


def datagrams_sent(site: OwnCoresSite) -> int:
    with site.inside(("host", 0)):
        lines = Path("/proc/thread-self/net/snmp").read_text().splitlines()
    return int([line for line in lines if line.startswith("Udp:")][1].split()[4])


def watch(site: OwnCoresSite, seconds: int) -> tuple[int, int]:
    """The cycles that were missed, and the datagrams that host 0 sent in each second."""
    missed, sent = site.summary()["missed_cycles"], datagrams_sent(site)
    time.sleep(seconds)
    return site.summary()["missed_cycles"] - missed, (datagrams_sent(site) - sent) // seconds


def case(control: bool) -> tuple[bool, str]:
    for turbines in SIZES:
        checked(LIBC.unshare(CLONE_NEWNET))
        with new_site(turbines) as site:
            site.cores = {gateway: CORES[3:] for gateway in site.gateways}
            site.start()
            calm = watch(site, 3) if wait_until(site.is_whole, 10, 0.2) else None
            if not calm or calm[0] > 0:
                if turbines == SIZES[0]:
                    raise NotSetUp("this machine cannot carry the smallest of the sites")
                break
            if not control:
                site.kill(("host", 2))
            missed, sent = watch(site, 3)
            print(f"{turbines} turbines missed {missed}; datagrams a second: {calm[1]}, {sent}")
            if missed > 5 * turbines:
                return True, f"{turbines} turbines missed no cycle, and {missed} with a host dead"
    return False, "every site that fitted its hosts also fitted two of them"


run_case(case)
