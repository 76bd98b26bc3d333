"""SPAR-3: a turbine's pitch reads 1.2° less than its drive was told, and follows every move. By
turbine-map.md that is a good input, so the law must hold the rotor (R2, R4). In the control it
reads 0.5° less."""

import time

from _rig import CONTROL, Plc, judge, rig_of

OFFSET_DEG = -0.5 if CONTROL else -1.2


def case():
    plc = Plc()
    with rig_of([plc], [plc.map(pitch=f"offset = {OFFSET_DEG}")]) as rig:
        rig.commission()
        began = time.monotonic()
        rig.need("the limit", lambda: rig.ask("set", "--turbine", 0, "--power", "300kW")[0] == 0)
        time.sleep(25)
        trace, stop = plc.ask("trace", began), rig.stop_of()
        power, speed = (max(row[name] for row in trace) for name in ("power", "rotor_speed"))
        return stop.get("cause") == "overspeed" or power > 400, (
            f"under a limit of 300 kW it reached {power:.0f} kW and {speed:.2f} rad/s; "
            f"its stop: {stop.get('cause')}"
        )


judge(case)
