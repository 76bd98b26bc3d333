#!/usr/bin/env python3
"""A replica dies with a stop on its disk. That stop and a later one are released, and the power is then cut."""
from common import *

SCENARIO = """
duration_s = 10
array = { turbines = 1, hosts = 3 }
operators = { count = 1, setpoints_per_s = 0 }
event = [
  { at_s = 1, do = "pause", target = ["host:1", "host:2"], for_ms = 700 },
  { at_s = 1.65, do = "kill", target = "host:0", for_ms = 3450 },
  { at_s = 2.2, do = "restart_turbine", target = "turbine:0" },
  { at_s = 3, do = "pause", target = "host:2", for_ms = 700 },
  { at_s = 4.2, do = "restart_turbine", target = "turbine:0" },
  { at_s = 4.6, do = "curtail", target = "turbine:0", percent = 80 },
  { at_s = 5, do = "kill", target = ["host:1", "host:2", "plant"], for_ms = 100 },
]
"""


def body(folder):
    stops = latched_stops(Sim(folder, SCENARIO, "--trace", 0))
    if len(stops) < 4 or stops[1] or stops[3]:
        return NO_SETUP, f"the turbine's stops were {stops}"
    return BUG if stops[-1] else FINE, f"the turbine's stops were {stops}"


main(body)
