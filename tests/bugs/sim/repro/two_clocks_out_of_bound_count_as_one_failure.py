#!/usr/bin/env python3
"""The turbines' clocks jump by 480 us behind slow links. 15 ms after those have recovered, the leaders' clocks jump."""
from common import *

SCENARIO = """
duration_s = 1
array = { turbines = 60, hosts = 3 }
network = { delay_us = 82, jitter_us = 59 }
event = [
  { at_s = 0.2, do = "degrade", target = "plant", one_way = true, delay_ms = 1, for_ms = 190 },
  { at_s = 0.27, do = "clock", target = "turbine:all", step_us = 480 },
  { at_s = 0.405, do = "clock", target = "leader:all", step_us = -20650 },
]
"""


def body(folder):
    broken = sum(Sim(folder, SCENARIO, "--seed", seed).report["promises"]["P4"]["broken"] > 0 for seed in range(5))
    return BUG if broken else FINE, f"P4 broke in {broken} of 5 runs"


main(body)
