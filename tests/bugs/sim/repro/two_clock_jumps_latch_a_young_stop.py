#!/usr/bin/env python3
"""A unit is paused for 400 ms, which its turbine may ride through. Meanwhile the turbine's clock jumps ahead twice."""
from common import *

SCENARIO = """
duration_s = 3
array = { turbines = 1, hosts = 3 }
event = [
  { at_s = 0.5, do = "pause", target = "host:all", for_ms = 400 },
  { at_s = 0.6, do = "clock", target = "turbine:0", step_us = 100000 },
  { at_s = 0.63, do = "clock", target = "turbine:0", step_us = 700000 },
]
"""


def body(folder):
    sim = Sim(folder, SCENARIO)
    return BUG if sim.report["promises"]["P4"]["broken"] else FINE, sim.verdict


main(body)
