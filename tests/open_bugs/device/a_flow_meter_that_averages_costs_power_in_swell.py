"""A sound turbine runs in 2.6 m/s with a swell of 0.4 m/s, which offers 495 kW. Its flow meter
averages with a time constant of 10 s. Under an export limit of 445 kW, the 10 s mean may be at most
2% lower (X2).

--control: the meter does not average.
"""

import math
import statistics
import time

from _rig import CONTROL, Plc, judge, rig_of

LIMIT_KW = 445
AVERAGING_S = 1e-6 if CONTROL else 10


def case():
    plc = Plc(flow=2.6, swell=0.4, turbulence=0)
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("the limit", lambda: rig.ask("export-limit", f"{LIMIT_KW}kW")[0] == 0)
        began = last = time.monotonic()
        shown = 2.6
        while last < began + 46:
            time.sleep(0.01)
            now = plc.now()
            shown += (now["flow"] - shown) * -math.expm1(min(last - now["t"], 0) / AVERAGING_S)
            last = now["t"]
            plc.set(reads={"flow": shown})
        rig.need("a running turbine", lambda: not rig.stop_of(), 0)
        powers = [row["power"] for row in plc.ask("trace", last - 10)]
        mean_kw = statistics.mean(powers)
        return mean_kw < 0.98 * LIMIT_KW, (
            f"under a limit of {LIMIT_KW} kW the 10 s mean is {mean_kw:.0f} kW, "
            f"and the least power {min(powers):.0f} kW"
        )


judge(case)
