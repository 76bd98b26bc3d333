"""The report of a finished ten-minute period must not change when turbines are added later. With
--wait the period is one that was wholly observed, which takes up to 20 minutes.

The control adds no turbine."""

import sys
import time

from _site import main
from _steps import await_current


def case(farm, control):
    farm.start()
    farm.await_whole()
    await_current(farm)
    time.sleep(1230 - time.time() % 600 if "--wait" in sys.argv else 5)

    def steps():
        return farm.ask("report")[1]["steps"]

    before = steps()
    if not control:
        farm.must("grow", "--turbines", 4, "--reload", farm.reload_command)
    time.sleep(5)
    old, new = (
        {key: step[key] for key in ("coverage", "gap_s", "unmetered_s")}
        for step in (before[-2], steps()[len(before) - 2])
    )
    return old != new, f"a finished period was {old}, and is now {new}"


main(case, turbines=2)
