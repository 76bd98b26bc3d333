"""A speed sensor with `update_ms = 100` gives one value that is 0.55 rad/s too high, and well below
overspeed. turbine-map.md#signals: an input must be bad for three updates to stop the turbine. With
--control the value is as much too low."""

import time

from _rig import CONTROL, Plc, judge, rig_of


def case():
    plc = Plc(flow=1.2, update_ms={"rotor_speed": 100})
    with rig_of([plc], [plc.map(rotor_speed="update_ms = 100")]) as rig:
        rig.commission()
        rig.need("a turning rotor", lambda: plc.now()["rotor_speed"] > 0.67, 40)
        time.sleep(5)
        rig.need("a sound run", lambda: not rig.stop_of(), 1)
        true = plc.now()["rotor_speed"]
        wrong = round(true + (-0.55 if CONTROL else 0.55), 3)
        plc.set(reads={"rotor_speed": wrong})
        while plc.ask("holding", 1) != round(wrong * 1000):
            time.sleep(0.005)
        plc.set(reads={})
        time.sleep(3)
        stop = rig.stop_of()
        return stop, f"after one reading of {wrong} rad/s at {true:.3f}, the stop is {stop}"


judge(case)
