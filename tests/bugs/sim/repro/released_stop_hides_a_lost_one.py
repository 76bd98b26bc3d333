#!/usr/bin/env python3
"""A replica dies with a stop that is then released. The other two sleep through the next stop, which the plant loses."""
from common import *

SCENARIO = """
duration_s = 7
array = { turbines = 1, hosts = 3 }
operators = { count = 1, setpoints_per_s = 0 }
event = [
  { at_s = 1, do = "pause", target = ["host:1", "host:2"], for_ms = 700 },
  { at_s = 1.65, do = "kill", target = "host:0", for_ms = 2380 },
  { at_s = 2.2, do = "restart_turbine", target = "turbine:0" },
  { at_s = 3, do = "pause", target = ["host:1", "host:2"], for_ms = 1050 },
  { at_s = 3, do = "cut", target = "plant", for_ms = 1020 },
  { at_s = 4, do = "kill", target = "plant", disk = "empty", for_ms = 100 },
]
"""


def body(folder):
    stops = latched_stops(Sim(folder, SCENARIO, "--trace", 0))
    if len(stops) < 3 or stops[1]:
        return NO_SETUP, f"the turbine's stops were {stops}"
    return FINE if stops[-1] else BUG, f"the turbine's stops were {stops}"


main(body)
