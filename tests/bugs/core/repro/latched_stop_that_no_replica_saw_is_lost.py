#!/usr/bin/env python3
"""Every host of a unit is down, so its turbine's stop latches. The plant's disk is full, and cannot
save it. The plant crashes, and the hosts return. Nobody has ordered a restart, so it must stay stopped.

--control leaves the plant's disk sound."""

from core_cases import CONTROL, has_lost_its_latch, play

FULL = '{ at_s = 0.9, do = "full_disk", target = "plant", for_ms = 1650 },'
play(
    f"""duration_s = 8
array = {{ turbines = 1, hosts = 3 }}
event = [
  {"" if CONTROL else FULL}
  {{ at_s = 1, do = "kill", target = "host:all", for_ms = 2500 }},
  {{ at_s = 2.5, do = "kill", target = "plant", for_ms = 100 }},
]""",
    has_lost_its_latch,
)
