"""The map limits `torque_demand` with `max = 7000`, as for a first run at reduced load. The
generator gives exactly what it is told, and its sensor says so. No sensor is bad, so the turbine
must run.

--control: the map has no such limit.
"""

import time

from _rig import CONTROL, Plc, judge, rig_of


def case():
    plc = Plc()
    with rig_of([plc], [plc.map(torque_demand="" if CONTROL else "max = 7000")]) as rig:
        if rig.init.returncode == 2 and "max" in rig.init.stderr and not CONTROL:
            return False, "the map is refused: " + rig.init.stderr.strip()
        rig.commission()
        rig.need("load", lambda: plc.now()["torque"] > 6500, 60)
        time.sleep(10)
        stop = rig.stop_of()
        most = max(row["values"][1] for row in plc.ask("writes", 0) if len(row["values"]) == 4)
        return (
            "stuck" in stop.get("reason", ""),
            f"the PLC was told at most {most} Nm, and gave just that; stop: {stop or None}",
        )


judge(case)
