"""An oil pressure, 1 bar at rest, freezes at 3.7 bar and rightly stops its turbine. The service is
restarted. The sensor has not moved, so it must still be bad (docs/turbine-map.md), and `tidal
restart` must move nothing.

--control: the service is not restarted.
"""

import time

from _rig import CONTROL, PLANT, Plc, judge, rig_of, wait_until

OIL = """[[input]]
name = "oil_pressure"
unit = "bar"
min = 0
max = 10
table = "input"
address = 21
type = "int16"
scale = 0.1
stuck_after_ms = 1000
moves_with = "rotor_speed"
moves_by = 0.2
"""


def case():
    plc = Plc()
    plc.ask("put", ["input", 21, 10])
    with rig_of([plc], [plc.map(more=OIL)]) as rig:
        rig.commission()
        rig.need("a start", lambda: plc.now()["pitch"] < 80)
        plc.ask("put", ["input", 21, 37])
        rig.need("the stop", lambda: "oil_pressure is stuck" in str(rig.stop_of()))
        rig.need("a parked rotor", lambda: plc.now()["pitch"] > 89.9 and plc.now()["brake"])
        if not CONTROL:
            rig.terminate(PLANT)
            rig.launch(PLANT)
        time.sleep(5)
        rig.ask("restart", "--turbine", 0)
        if wait_until(lambda: plc.now()["rotor_speed"] > 0.15, 6):
            return True, "the brake came off and the rotor turned, with the sensor still frozen"
        return False, f"nothing moved: {rig.stop_of().get('reason')}"


judge(case)
