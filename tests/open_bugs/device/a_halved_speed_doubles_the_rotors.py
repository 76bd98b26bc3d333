"""A PLC measures the speed every 100 ms, and computes the power from that and the torque. At full
power its encoder begins to give half of its pulses. The turbine must stop before the rotor passes
the trip speed of 1.505 rad/s.

--control: the power has a meter of its own.
"""

import time

from _rig import CONTROL, Plc, judge, rig_of


def case():
    plc = Plc(flow=2.7, update_ms={"rotor_speed": 100})
    with rig_of([plc], [plc.map(rotor_speed="update_ms = 100")]) as rig:
        rig.commission()
        rig.need("full power", lambda: plc.now()["power"] > 490)
        time.sleep(3)
        began = time.monotonic()
        while time.monotonic() < began + 15:
            reads = {} if CONTROL else {"power": plc.now()["power"] / 2}
            plc.set(step={"rotor_speed": 0.002, "pitch": 0.01}, reads=reads)
            time.sleep(0.02)
        fastest = max(row["rotor_speed"] for row in plc.ask("trace", began))
        return fastest > 1.505, (
            f"the rotor reached {fastest:.2f} rad/s; after 15 s it turns at "
            f"{plc.now()['rotor_speed']:.2f}, and the turbine is {rig.status()['state']}"
        )


judge(case)
