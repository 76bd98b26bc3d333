"""A real turbine's flow meter fails in full flow, which stops the turbine. The water then goes
slack, so no energy can be lost. docs/energy.md takes the potential from the measured flow, so the
report must book no more loss. With --control the turbine stops for a fault, and its meter works."""

import time

from _rig import CONTROL, Plc, judge, rig_of

SLACK_S = 15


def case():
    plc = Plc()
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("300 kW", lambda: rig.status().get("power_w", 0) > 300_000, 40)
        if CONTROL:
            plc.set(faults=8)
        else:
            plc.set(reads={"flow": 30})
        rig.need("the safe stop", rig.stop_of)
        plc.set(flow=0.3, flow_rate=1)
        time.sleep(8)
        before = rig.ask("report")[1]
        time.sleep(SLACK_S)
        after = rig.ask("report")[1]
        lost_kwh = after["lost_kwh"]["fault"] - before["lost_kwh"]["fault"]
        flow = next(one for one in rig.status()["inputs"] if one["name"] == "flow")
        return lost_kwh > 0.1, (
            f"in {SLACK_S} s of water at {plc.now()['flow']:.1f} m/s, with a flow reading that is "
            f"{flow['quality']}, the report lost {lost_kwh:.2f} kWh more to a fault, which is "
            f"{lost_kwh * 3600 / SLACK_S:.0f} kW"
        )


judge(case)
