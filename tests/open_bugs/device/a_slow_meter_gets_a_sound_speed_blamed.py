"""Eight healthy turbines have a power meter that is read once a second, as their maps say, and a
flow meter that shows 30% more than reaches the rotor. Their speed sensors are exact. They must
start and run: "If the reading was right, the restraint ends" (docs/turbine-map.md).

--control: the flow meter is exact.
"""

import time

from _rig import CONTROL, NotSetUp, Plc, judge, rig_of

SCALE = f"scale = {0.001 if CONTROL else 0.0013}"


def case():
    plcs = [Plc(flow=1.85 + n * 0.03, seed=n, update_ms={"power": 1000}) for n in range(8)]
    maps = [plc.map(power="update_ms = 1000").replace("scale = 0.001", SCALE, 1) for plc in plcs]
    with rig_of(plcs, maps) as rig:
        rig.commission()
        time.sleep(48)
        reasons = [rig.stop_of(turbine).get("reason") for turbine in range(8)]
        count = reasons.count("rotor_speed is stuck")
        if any(reasons) and not count:
            raise NotSetUp(f"they stopped for other reasons: {reasons}")
        return count, f"{count} of 8 healthy turbines latched with 'rotor_speed is stuck'"


judge(case)
