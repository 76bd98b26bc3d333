"""Two real turbines give 3% more power for their torque and speed than the shipped law assumes, as
a generator of 97% would. Their maps' `scale` stands for that. They hold an export limit, and then
the gateway is lost. Each must keep to its share (X3), and so the farm to the limit (X1). With
--control their generators have the law's 94.4%."""

import statistics
import time

from _rig import CONTROL, Plc, judge, rig_of

LIMIT_W = 800_000


def case():
    plcs = Plc(), Plc(seed=2)
    scale = 1 if CONTROL else 1.03

    def mean_w(span_s):
        since = time.monotonic()
        time.sleep(span_s)
        traces = [plc.ask("trace", since) for plc in plcs]
        return sum(1e3 * scale * statistics.mean(row["power"] for row in one) for one in traces)

    with rig_of(plcs, [plc.map(power=f"scale = {scale}") for plc in plcs]) as rig:
        rig.commission()
        rig.need("the limit", lambda: rig.ask("export-limit", f"{LIMIT_W}W")[0] == 0)
        rig.need("780 kW", lambda: (rig.ask("export-limit")[1]["output_w"] or 0) > 780_000, 40)
        time.sleep(5)
        steered_w = mean_w(3)
        rig.terminate(("gateway", 0))
        time.sleep(20)
        alone_w = mean_w(10)
        rig.need("two running turbines", lambda: alone_w > 0.9 * LIMIT_W, 0)
        return alone_w > 1.005 * LIMIT_W, (
            f"under a limit of {LIMIT_W} W the farm gives {steered_w:.0f} W with its gateway, "
            f"and a 10 s mean of {alone_w:.0f} W without"
        )


judge(case)
