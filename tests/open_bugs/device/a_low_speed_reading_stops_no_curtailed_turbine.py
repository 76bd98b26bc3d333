"""A turbine with exact sensors runs under a limit of 20 kW. Its speed reading falls to 70% of the
truth in 0.3 s, and stays so. The turbine must stop (R3), and not run on above its rated speed.

--control: the limit is 100 kW.
"""

import statistics
import time

from _rig import CONTROL, Plc, judge, rig_of

LIMIT_KW = 100 if CONTROL else 20


def case():
    plc = Plc(flow=2.7)
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("full power", lambda: plc.now()["power"] > 490)
        rig.need(
            "the limit", lambda: rig.ask("set", "--turbine", 0, "--power", f"{LIMIT_KW}kW")[0] == 0
        )
        time.sleep(10)
        for percent in range(98, 68, -2):
            plc.set(step={"rotor_speed": 0.1 / percent, "pitch": 0.01})
            time.sleep(0.02)
        time.sleep(30)
        speed = statistics.mean(
            row["rotor_speed"] for row in plc.ask("trace", time.monotonic() - 5)
        )
        return not rig.stop_of(), (
            f"30 s later the turbine is {rig.status()['state']}, and its rotor turns at "
            f"{speed:.2f} rad/s, against a rated 1.204"
        )


judge(case)
