"""A healthy turbine's power meter smooths its reading, with a time constant of 0.7 s. The export
limit falls to 50 kW. From 30 s on, the true 10 s mean must keep to it (docs/export-limit.md).

--control: the meter does not smooth.
"""

import math
import statistics
import time

from _rig import CONTROL, NotSetUp, Plc, judge, rig_of

SMOOTHING_S = 1e-6 if CONTROL else 0.7


def meter_for(plc, seconds, shown):
    last = time.monotonic()
    end = last + seconds
    while last < end:
        time.sleep(0.02)
        now = plc.now()
        shown += (now["power"] - shown) * -math.expm1(min(last - now["t"], 0) / SMOOTHING_S)
        last = now["t"]
        plc.set(reads={"power": shown})


def case():
    plc = Plc()
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("full power", lambda: plc.now()["power"] > 490)
        words = ["export-limit", "50kW", "--ramp", "20MW/min"]
        rig.need("the limit", lambda: rig.ask(*words)[0] == 0)
        meter_for(plc, 42, plc.now()["power"])
        if stop := rig.stop_of():
            if stop.get("reason") == "rotor_speed is stuck":
                return True, "the lower limit latched a healthy turbine: rotor_speed is stuck"
            raise NotSetUp(f"it stopped: {stop}")
        rows = plc.ask("trace", time.monotonic() - 10)
        mean = statistics.mean(row["power"] for row in rows)
        return mean > 60, (
            f"under a limit of 50 kW the mean is {mean:.0f} kW, with peaks of "
            f"{max(row['power'] for row in rows):.0f} kW and "
            f"{max(row['torque'] for row in rows)} Nm"
        )


judge(case)
