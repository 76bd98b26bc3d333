"""SPAR-2: a turbine's blades end at 88°, which turbine-map.md allows. In a flow above the cut-out
it must stay parked, with its brake set. In the control they reach 90°."""

import time

from _rig import CONTROL, Plc, judge, rig_of


def case():
    plc = Plc(flow=3.5, reads={"pitch": 90 if CONTROL else 88})
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        time.sleep(15)
        in_storm = rig.status().get("state")
        free = sum(not row["brake"] for row in plc.ask("trace", time.monotonic() - 10))
        rig.need("the stop", lambda: rig.ask("set", "--turbine", 0, "--stop")[0] == 0)
        time.sleep(10)
        stopped = rig.status().get("state")
        return free > 0 or (in_storm, stopped) != ("parked", "switched_off"), (
            f"in 3.5 m/s it is {in_storm}, and its brake was off in {free} scans of the last 10 s; "
            f"10 s after an order to stop it is {stopped}"
        )


judge(case)
