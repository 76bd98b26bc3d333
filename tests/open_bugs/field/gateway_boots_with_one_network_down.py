"""A site on two networks is shut down in order, as by its UPS. It boots with one network still
dead, so no machine has its address there: Linux's network managers give none to a link without
carrier. Either network may fail for any time, so the turbines must run. --control: both networks
are up."""

import subprocess
import time

from _surroundings import CONTROL, main, require, wait_until

NETWORKS = "127.198", "127.199"


def ip(*words):
    subprocess.run(["ip", *words], check=True)


def case(folder, make_site):
    site = make_site(subnets=NETWORKS)
    # Loopback then has only the addresses that it is given.
    ip("address", "del", "127.0.0.1/8", "dev", "lo")
    ip("address", "add", "127.0.0.1/32", "dev", "lo")
    pairs = [site.give_address(machine).split("+") for machine in site.addresses]
    for address in sum(pairs, []):
        ip("address", "add", f"{address}/32", "dev", "lo")
    site.start()
    require(site.serves(), "the site did not start")
    require(site.saves("--all", "--power", "300kW"), "the limit was not saved")
    site.stop()

    for _, second in [] if CONTROL else pairs:
        ip("address", "del", f"{second}/32", "dev", "lo")
    site.start()

    def runs():
        for machine, service in list(site.services.items()):  # as the units have it
            if service.poll() == 1:
                time.sleep(2)
                site.launch(machine)
        states = [site.status(each).get("state") for each in range(site.turbines)]
        return set(states) <= {"starting", "generating"}

    if wait_until(runs, 30, 0.5):
        return False, "all turbines run again by themselves"
    print(site.run("status").stdout, site.log(("gateway", 1))[-300:])
    status = site.status(0)
    require(
        status.get("whole_replicas") == 3 and not status.get("stop"), f"another cause: {status}"
    )
    return True, (
        f"with one of two networks down at boot, every turbine is {status['state']} after "
        f"30 s, awaiting gateways {status.get('awaits_gateways')}"
    )


main(case)
