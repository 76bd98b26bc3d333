"""A dispatcher's program passes on the grid's export limit, which moves a little each second. The
farm must still come down at the ramp that was set. With --control only the first limit is sent."""
import time

from _array import farm, need, run, wait_until

RAMP_W_S = 3_333  # a tenth of four turbines' rated power a minute, as in the manual's example
SPAN_S = 20


def case(control):
    with farm() as it:

        def status():
            return it.call("/export-limit")[1]

        def order(limit_w):
            answer = it.call("/export-limit", {"limit_w": limit_w, "ramp_w_s": RAMP_W_S})
            need(answer[0] == 200, f"the limit was not saved: {answer}")

        need(wait_until(lambda: status()["output_w"] > 1_950_000, 30, 0.2), "too little flow")
        order(300_000)
        time.sleep(3)
        before, began = status(), time.monotonic()
        for second in range(SPAN_S):
            if not control:
                order(301_000 + 1_000 * second)
            time.sleep(1)
        after, span_s = status(), time.monotonic() - began
        target, output = ((before[key] - after[key]) / span_s for key in ("target_w", "output_w"))
        return (
            min(target, output) > 1.25 * RAMP_W_S,
            f"with a ramp of {RAMP_W_S} W/s the target fell by {target:.0f} W/s, "
            f"and the output by {output:.0f} W/s",
        )


run(case)
