#!/usr/bin/env python3
"""Every turbine has the legal `power_ramp_kw_s` of 10. The farm is ordered from full power to 75 kW.
From 30 s after the order and its ramp, the mean must be at most 0.5% over. --control keeps the
default rate."""
import time

from farm import CONTROL, main, need, wait_for

LIMIT_W = 75_000


def case(farm):
    farm.start()
    need(wait_for(lambda: farm.get(0, "/summary")["power_w"] > 1.3e6, 60), "the farm gives too little")
    if not CONTROL:
        farm.must(0, "/parameters", {"turbines": "all", "parameters": {"power_ramp_kw_s": 10}})
    settled = time.time() + farm.limit(0, LIMIT_W)["ramp_left_ms"] / 1e3 + 30
    time.sleep(settled + 5 - time.time())
    over = 100 * (max(farm.means_w(settled)) / LIMIT_W - 1)
    return over > 1, f"30 s after the order and its ramp the 10 s mean was {over:+.1f}% of the limit"


main(case, turbines=3)
