"""Every host and the plant keep their data on a disk of its own, which at one boot is mounted only
after the services have started. No saved setpoint on those disks may be lost.
--control: the disks are mounted first."""

import os
import subprocess
import sys
import time

from _surroundings import CONTROL, PLANT, main, require, wait_until

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.environ["HAS_OWN_MOUNTS"] = "1"
    own_mounts = ["unshare", "--mount", "--propagation", "private"]
    os.execvp("unshare", [*own_mounts, sys.executable, "-B", *sys.argv])


def case(folder, make_site):
    site = make_site()
    points = [site.home(machine) / "data" for machine in [*site.hosts, PLANT]]

    def mount():
        for point in points:
            subprocess.run(["mount", "--bind", point.with_name("disk"), point], check=True)

    try:
        site.start()
        require(site.serves() and site.saves("--all", "--power", "123kW"), "the site did not start")
        time.sleep(2)
        site.stop()
        for point in points:
            point.rename(point.with_name("disk"))
            point.mkdir()
        CONTROL and mount()
        site.start()
        time.sleep(0.5)
        CONTROL or mount()
        time.sleep(8)
        site.stop()
        site.start()
        require(wait_until(lambda: site.status(0).get("replicas"), 20), "no status")
        site.serves(10)
        print(site.run("status").stdout)
        limits = [site.status(each).get("power_limit_w") for each in range(site.turbines)]
        return set(limits) != {123_000}, f"the disks that had 123000 W now give {limits}"
    finally:
        site.kill(*site.services)
        for point in points:
            subprocess.run(["umount", "--lazy", point])


main(case)
