"""A turbine's power has a meter of its own, which smooths with a time constant of 1 s, as
docs/turbine-map.md allows. Under a limit of 50 kW its speed reading falls to half of the truth, in
half a second. The turbine must stop before the rotor passes the trip speed of 1.505 rad/s.

--control: the meter does not smooth.
"""

import math
import time

from _rig import CONTROL, NotSetUp, Plc, judge, rig_of

SMOOTHING_S = 1e-6 if CONTROL else 1
FALL_S = 0.5


def measure_for(plc, seconds, shown, has_failed):
    began = last = time.monotonic()
    while last < began + seconds:
        time.sleep(0.01)
        now = plc.now()
        shown += (now["power"] - shown) * -math.expm1(min(last - now["t"], 0) / SMOOTHING_S)
        last = now["t"]
        share = 1 - min(max(last - began, 0) / FALL_S, 1) / 2 if has_failed else 1
        plc.set(reads={"power": shown}, step={"rotor_speed": 0.001 / share, "pitch": 0.01})
    return shown


def case():
    plc = Plc(flow=2.7)
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("full power", lambda: plc.now()["power"] > 490)
        rig.need("the limit", lambda: rig.ask("set", "--turbine", 0, "--power", "50kW")[0] == 0)
        shown = measure_for(plc, 10, plc.now()["power"], has_failed=False)
        began = time.monotonic()
        measure_for(plc, 15, shown, has_failed=True)
        rows = plc.ask("trace", began)
        if not 40 < rows[0]["power"] < 60:
            raise NotSetUp(f"it gave {rows[0]['power']:.0f} kW before the failure")
        fastest = max(row["rotor_speed"] for row in rows)
        return fastest > 1.505, (
            f"the rotor reached {fastest:.2f} rad/s; after 15 s it turns at "
            f"{rows[-1]['rotor_speed']:.2f}, and the turbine is {rig.status()['state']}"
        )


judge(case)
