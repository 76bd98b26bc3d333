#!/usr/bin/env python3
"""Two hosts of a unit hang, so its turbine's stop latches, and the third replica sees that. The plant's
disk is full, and cannot save it. The plant crashes, and the two hosts wake while it is down, so they
command its first cycle. Nobody has ordered a restart, so it must stay stopped.

--control wakes them 0.45 s later, when the third replica has asked for the stop again."""

from core_cases import CONTROL, has_lost_its_latch, play

play(
    f"""duration_s = 7
array = {{ turbines = 1, hosts = 3 }}
event = [
  {{ at_s = 0.9, do = "full_disk", target = "plant", for_ms = 1650 }},
  {{ at_s = 1, do = "pause", target = ["host:1", "host:2"], for_ms = {2000 if CONTROL else 1550} }},
  {{ at_s = 2.5, do = "kill", target = "plant", for_ms = 100 }},
]""",
    has_lost_its_latch,
)
