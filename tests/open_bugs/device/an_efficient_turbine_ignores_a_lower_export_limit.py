"""Two real turbines give 3% more power for their torque and speed than the shipped law assumes, as
a generator of 97% would. Their maps' `scale` stands for that. They hold an export limit of 900 kW,
and must then follow one of 600 kW. With --control their generators have the law's 94.4%."""

import time

from _rig import CONTROL, Plc, judge, rig_of

LIMIT_W = 600_000
RAMP_S = 9  # at the default rate


def case():
    plcs = Plc(), Plc(seed=2)
    scale = 1 if CONTROL else 1.03
    with rig_of(plcs, [plc.map(power=f"scale = {scale}") for plc in plcs]) as rig:
        rig.commission()
        rig.need("the first limit", lambda: rig.ask("export-limit", "900kW")[0] == 0)
        rig.need("880 kW", lambda: (rig.ask("export-limit")[1]["output_w"] or 0) > 880_000, 40)
        time.sleep(4)
        rig.need("the lower limit", lambda: rig.ask("export-limit", f"{LIMIT_W}W")[0] == 0)
        time.sleep(RAMP_S + 31)
        limit, turbines = rig.ask("export-limit")[1], [rig.status(0), rig.status(1)]
        rig.need("two running turbines", lambda: not any("stop" in one for one in turbines), 0)
        return limit["mean_w"] > 1.005 * LIMIT_W, (
            f"30 s after the ramp to {LIMIT_W} W the 10 s mean is {limit['mean_w']} W, "
            f"and the turbines are allowed {[one['export_cap_w'] for one in turbines]} W"
        )


judge(case)
