#!/usr/bin/env python3
"""The plant loses a stop. One replica did not see it latch, and another loses its disk."""
from common import *

SCENARIO = """
duration_s = 6
array = { turbines = 1, hosts = 3 }
operators = { count = 1, setpoints_per_s = 0 }
event = [
  { at_s = 1, do = "pause", target = "host:1", for_ms = 700 },
  { at_s = 1, do = "pause", target = "host:2", for_ms = 1600 },
  { at_s = 1, do = "cut", target = "host:2", for_ms = 1550 },
  { at_s = 2.4, do = "kill", target = "host:0", disk = "empty", for_ms = 100 },
  { at_s = 2.5, do = "kill", target = "plant", disk = "empty", for_ms = 100 },
]
"""


def body(folder):
    sim = Sim(folder, SCENARIO, "--trace", 0)
    stops = latched_stops(sim)
    return BUG if sim.status or len(stops) > 1 else FINE, f"the turbine's stops were {stops}; {sim.verdict}"


main(body)
