"""The plant's disk stalls once for 6 s, and meanwhile its service is restarted in order, for which
systemd allows 90 s. After an orderly stop the turbines must run by themselves.
--control: the stall is over before the restart."""

import subprocess
import threading
import time
from pathlib import Path

from _surroundings import CONTROL, PLANT, main, require

STALL_S = 6


def case(folder, make_site):
    library, stall = folder / "slow_sync.so", folder / "stall"
    source = Path(__file__).with_name("_slow_sync.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    site = make_site()
    for machine in site.addresses:
        site.deploy(machine)
        disk = {"LD_PRELOAD": str(library), "STALL_FILE": str(stall)} if machine == PLANT else {}
        site.launch(machine, **disk)
    require(site.serves(), "the site did not start")

    stall.touch()
    recovery = threading.Timer(STALL_S, stall.unlink)
    recovery.start()
    time.sleep(STALL_S + 1 if CONTROL else 1.5)
    require(site.serves(1) and not site.stops(), "the stall itself stopped a turbine")
    began = time.monotonic()
    [status] = site.terminate(PLANT)
    took_s = time.monotonic() - began
    recovery.join()
    site.launch(PLANT)
    if site.serves(20):
        return False, "all turbines run again by themselves"
    causes = [stop["cause"] for stop in site.stops().values()]
    print(site.log(PLANT))
    require("unproven" in causes, f"another cause: {causes}")
    return (
        True,
        f"the service ended with status {status} after {took_s:.1f} s, and its turbines stay "
        f"stopped: {causes}",
    )


main(case)
