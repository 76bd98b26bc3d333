"""The export limit rises slowly. The plant is stopped in order for some seconds, and meanwhile one
of two gateways restarts. docs/export-limit.md lets a ramp end only if every gateway is lost, or
orders conflict. In the control that gateway stays up."""

import time

from _site import CONTROL, G0, PLANT, main, need, site, wait_until

LOW_W, RAMP_W_S = 400_000, 5_000


def case():
    with site(turbines=4) as it:
        it.start()
        it.await_service()
        it.must("export-limit", f"{LOW_W}W")
        has_power = wait_until(lambda: it.get(0, "/export-limit")["output_w"] > 0.9 * LOW_W, 30)
        need(has_power, "no power")
        began = time.monotonic()
        it.must("export-limit", "1800kW", "--ramp", "5kW/s")
        time.sleep(2)
        it.terminate(PLANT)
        time.sleep(16)
        if not CONTROL:
            it.terminate(G0)
            it.launch(G0)
        need(wait_until(it.are_gateways_ready, 20, 0.1), "the gateway did not come back")
        time.sleep(1)
        print([it.get(gateway, "/export-limit")["target_w"] for gateway in (0, 1)])
        it.launch(PLANT)
        time.sleep(14)
        limit = it.get(1, "/export-limit")
        need(limit["output_w"] > 0.5 * LOW_W, "the turbines did not start again")
        allowed_w = LOW_W + RAMP_W_S * (time.monotonic() - began)
        return limit["output_w"] > 1.1 * allowed_w, (
            f"the farm gives {limit['output_w']} W where the ramp allows {allowed_w:.0f} W, "
            f"and the limit's state is {limit['state']}"
        )


main(case)
