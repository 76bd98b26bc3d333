"""A sound turbine runs in a steady 2.4 m/s, which offers 498 kW. Its flow meter reads 45% low for
36 s, as under weed, and is then right. Under an export limit of 445 kW, the 10 s mean may be at
most 2% lower (X2).

--control: the meter is right all along.
"""

import statistics
import time

from _rig import CONTROL, Plc, judge, rig_of

LIMIT_KW = 445


def case():
    plc = Plc(turbulence=0, reads={} if CONTROL else {"flow": 0.55 * 2.4})

    def mean_kw(span_s):
        return statistics.mean(row["power"] for row in plc.ask("trace", time.monotonic() - span_s))

    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("the limit", lambda: rig.ask("export-limit", f"{LIMIT_KW}kW")[0] == 0)
        time.sleep(36)
        rig.need("the limit's power", lambda: mean_kw(3) > 0.98 * LIMIT_KW, 0)
        plc.set(reads={})
        time.sleep(16)
        after_kw = mean_kw(10)
        return after_kw < 0.98 * LIMIT_KW, (
            f"with its flow meter right again, the 10 s mean is {after_kw:.0f} kW under a limit of "
            f"{LIMIT_KW} kW, and the turbine is {rig.status()['state']}"
        )


judge(case)
