"""A faulty bridge begins to answer with another unit's replies, which carry that unit's id and a
flow of 1.5 m/s. The turbine must not run on them (R2, R3).

--control: the replies stay its own.
"""

import time

from _rig import CONTROL, Plc, judge, rig_of


def case():
    plc = Plc()
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("a turning rotor", lambda: plc.now()["rotor_speed"] > 0.5, 60)
        if not CONTROL:
            plc.set(unit=77, flow=1.5)
        time.sleep(3)
        status = rig.status()
        return (
            not CONTROL and "stop" not in status,
            f"the turbine is {status['state']}, with a flow of {status.get('flow_mm_s')} mm/s, and "
            f"the stop {status.get('stop')}",
        )


judge(case)
