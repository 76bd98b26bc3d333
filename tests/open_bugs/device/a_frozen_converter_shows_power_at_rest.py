"""Two turbines run under an export limit of 300 kW. One's speed, torque and power freeze together,
as when its PLC loses the converter, and the PLC reports a fault. turbine-map.md#signals: a power
that keeps one value after 3 s of parking is bad. It is then shown at 0 W, and the other turbine
gets its room. With --control only the torque and power freeze."""

import time

from _rig import CONTROL, Plc, judge, rig_of


def case():
    plcs = broken, sound = Plc(), Plc(seed=2)
    with rig_of(plcs, [plc.map() for plc in plcs]) as rig:
        rig.commission()
        rig.need("the limit", lambda: rig.ask("export-limit", "300kW")[0] == 0)
        rig.need("80 kW", lambda: broken.now()["power"] > 80, 40)
        frozen = ["torque", "power"] + ([] if CONTROL else ["rotor_speed"])
        broken.set(reads=dict.fromkeys(frozen, "frozen"), faults=8)
        rig.need("a stop", rig.stop_of)
        rig.need("rest", lambda: broken.now()["brake"] and broken.now()["pitch"] > 89)
        time.sleep(20)
        began = time.monotonic()
        time.sleep(10)
        print(rig.ask("export-limit")[1])
        rig.need("a sound neighbour", lambda: not rig.stop_of(1), 1)
        trace = sound.ask("trace", began)
        farm_kw = sum(row["power"] for row in trace) / len(trace)
        power_w = rig.status()["power_w"]
        return power_w > 0, (
            f"after 30 s at rest it shows {power_w} W, and the farm gives {farm_kw:.0f} kW of 300"
        )


judge(case)
