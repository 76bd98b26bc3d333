"""RIG-1: a sound turbine's pitch reads 20° high for about 30 ms, and is right from then on. It must
keep to its power limit, and go on (R2, R4). In the control the reading is always right."""

import time

from _rig import CONTROL, NotSetUp, Plc, judge, rig_of


def case():
    plc = Plc()
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("the limit", lambda: rig.ask("set", "--turbine", 0, "--power", "300kW")[0] == 0)
        time.sleep(25)
        if rig.status().get("state") != "generating":
            raise NotSetUp(f"it does not generate; stop: {rig.stop_of()}")
        began = plc.set(reads={} if CONTROL else {"pitch": plc.now()["pitch"] + 20})
        time.sleep(0.03)
        plc.set(reads={})
        time.sleep(8)
        trace, stop = plc.ask("trace", began), rig.stop_of()
        power, speed = (max(row[name] for row in trace) for name in ("power", "rotor_speed"))
        return stop.get("cause") == "overspeed" or power > 330, (
            f"under a limit of 300 kW it reached {power:.0f} kW and {speed:.2f} rad/s, and the "
            f"blades {min(row['pitch'] for row in trace):.1f}°; its stop: {stop.get('cause')}"
        )


judge(case)
