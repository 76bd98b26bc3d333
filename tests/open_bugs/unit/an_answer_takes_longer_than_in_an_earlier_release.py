"""An order to a calm site was answered in 22 ms in 793f886a (T13). A busy machine delays some
answers, so only the quickest quarter must be within 25 ms. The control only reads."""

import random
import time

from _site import NotSetUp, run_case, small_site


def case(control):
    with small_site(turbines=1) as site:
        site.start()
        site.require_service()
        waits_ms = []
        for limit_w in range(100_000, 100_080):
            time.sleep(random.uniform(0.05, 0.06))  # at any phase of the cycle
            order = "/setpoints", {"turbines": [0], "power_limit_w": limit_w}
            began = time.monotonic()
            status, _ = site.api("/status") if control else site.api(*order)
            waits_ms += [1e3 * (time.monotonic() - began)] * (status == 200)
    if len(waits_ms) < 60:
        raise NotSetUp(f"only {len(waits_ms)} of 80 calls succeeded")
    quartile_ms = sorted(waits_ms)[len(waits_ms) // 4]
    return quartile_ms > 25, f"three quarters of the answers took {quartile_ms:.0f} ms or more"


run_case(case)
