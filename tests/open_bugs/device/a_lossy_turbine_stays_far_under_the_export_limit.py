"""Two real turbines give 8% less power for their torque and speed than the shipped law assumes, as
with a generator, converter and cable of 87% together. Their maps' `scale` stands for that. Free,
they give a tenth more than the limit, so the mean may be at most 2% under it (X2). With --control
they give 3% less."""

import time

from _rig import CONTROL, Plc, judge, rig_of

LIMIT_W = 810_000


def case():
    plcs = Plc(flow=2.6), Plc(flow=2.6, seed=2)
    scale = 0.97 if CONTROL else 0.92
    with rig_of(plcs, [plc.map(power=f"scale = {scale}") for plc in plcs]) as rig:
        rig.commission()
        rig.need(
            "a tenth more than the limit",
            lambda: (rig.ask("export-limit")[1]["output_w"] or 0) > 1.1 * LIMIT_W,
            40,
        )
        rig.need("the limit", lambda: rig.ask("export-limit", f"{LIMIT_W}W")[0] == 0)
        time.sleep(35)
        limit, turbines = rig.ask("export-limit")[1], [rig.status(0), rig.status(1)]
        rig.need("two running turbines", lambda: not any("stop" in one for one in turbines), 0)
        return limit["mean_w"] < 0.98 * LIMIT_W, (
            f"30 s after the ramp to {LIMIT_W} W the 10 s mean is {limit['mean_w']} W, or "
            f"{100 * (1 - limit['mean_w'] / LIMIT_W):.1f}% under it, "
            f"and the turbines are allowed {[one['export_cap_w'] for one in turbines]} W"
        )


judge(case)
