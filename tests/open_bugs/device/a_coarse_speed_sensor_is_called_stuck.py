"""A healthy turbine's PLC gives the rotor's speed in steps of 1 rpm, as its map says. The turbine
must start and run for 90 s in turbulent water. With --control the steps are 0.001 rad/s."""

import re

from _rig import CONTROL, NotSetUp, Plc, judge, rig_of, wait_until

STEP = 0.001 if CONTROL else 0.10472


def case():
    plc = Plc(step={"rotor_speed": STEP, "pitch": 0.01}, turbulence=0.05)
    text = re.sub(r'(?s)(name = "rotor_speed".*?scale = )\S+', rf"\g<1>{STEP}", plc.map(), 1)
    with rig_of([plc], [text]) as rig:
        rig.commission()
        rig.need("a start", lambda: plc.now()["pitch"] < 80)
        if not wait_until(rig.stop_of, 90, 0.5):
            return False, f"the turbine went on: {rig.status()['state']}"
        if "stuck" not in str(stop := rig.stop_of()):
            raise NotSetUp(f"it stopped for another reason: {stop}")
        return True, f"a healthy turbine latched {stop}"


judge(case)
