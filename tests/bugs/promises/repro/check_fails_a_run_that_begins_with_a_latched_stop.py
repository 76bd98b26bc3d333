#!/usr/bin/env python3
"""A stop latches under `tidal up`, and rightly outlasts the restart of the array. The second run has no fault and all its records,
so `tidal check` must pass it, and say that the farm did not keep running. With --control the turbine is restarted before the first run ends."""
import time

from lab import IS_CONTROL, run
from local_array import check, end, tidal, up


async def main(folder):
    array = up(folder := folder / "run")
    tidal(folder, "demo", "lose-two-replicas", "--turbine", "1", "--for", "1s")
    time.sleep(3)
    if IS_CONTROL:
        tidal(folder, "restart", "--turbine", "1")
    end(array)
    end(up(folder))
    status, report = check(folder)
    return status != 0, f"exit {status}: {report['verdict']}; {report['missing_evidence']}"


run(main)
