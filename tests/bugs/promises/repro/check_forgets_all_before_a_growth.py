#!/usr/bin/env python3
"""Under `tidal up` a turbine has a latched stop for 3 s, and is restarted. The array then grows by one turbine. `tidal check` must
still count that stop, and not say that the farm kept running. With --control it does not grow."""
import json
import subprocess
import time

from lab import IS_CONTROL, TIDAL, CannotSetUp, run
from local_array import check, end, tidal, up


async def main(folder):
    array = up(folder := folder / "run")
    time.sleep(1)
    tidal(folder, "demo", "lose-two-replicas", "--turbine", "1", "--for", "1s")
    time.sleep(3)
    shown = json.loads(subprocess.check_output([TIDAL, "status", "--json", "--dir", folder]))
    if shown["turbines"][1]["state"] != "safe_stop":
        raise CannotSetUp("no stop latched")
    tidal(folder, "restart", "--turbine", "1")
    time.sleep(1)
    if not IS_CONTROL:
        tidal(folder, "grow", "--turbines", "5")
    end(array)
    status, report = check(folder)
    return report["latched_stops"] == 0 or report["kept_running"], f"cycles {report['first_cycle']} to {report['last_cycle']}: {report['verdict']}"


run(main)
