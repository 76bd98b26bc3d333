#!/usr/bin/env python3
"""As CORE-1, but the turbines speak format 10, which the manual allows before and after the raise. A power cut takes the plant's disk,
and turbine 0's hosts boot 3 s after the others. With three replicas up on their own disks, the unit must start, or at least be forced to.
With --control the plant runs this build. Needs the previous release's `tidal` as OLD_TIDAL."""
import shutil, sys, time
from site_rig import *


def case():
    old = Path(need(os.environ.get("OLD_TIDAL"), "needs OLD_TIDAL"))
    site = Site(turbines=2, hosts=6, gateways=1, tidal=old)  # a config that both builds take
    site.tidal = TIDAL
    start_plant = lambda: site.deploy([PLANT], tidal=TIDAL if "--control" in sys.argv else old)
    start_plant()
    site.start()
    time.sleep(60)
    need(site.cli("set", "--turbine", 0, "--power", "300kW", quiet=True).returncode == 0, "not saved")
    time.sleep(1)

    late = [("host", number) for number in site.placement()[0]]
    site.kill(*list(site.services))
    shutil.rmtree(site.data(PLANT))
    start_plant()
    site.deploy([machine for machine in site.address if machine not in late])
    time.sleep(3)
    site.deploy()
    is_served = lambda: site.turbines()[0]["whole_replicas"] == 3
    if wait_until(is_served, 20):
        return False, "the unit has started"
    hold = wait_until(lambda: site.turbines()[0]["hold"], 5) or {}
    forced = site.cli("force-cold-start", "--turbine", 0, "--generation", hold.get("formation", 0), "--revision", hold.get("revision", 0), quiet=True)
    return not is_served(), f"20 s after all three hosts are up, it is blocked as {hold.get('reason')}, and force-cold-start exits with {forced.returncode}"


run(case)
