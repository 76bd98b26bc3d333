#!/usr/bin/env python3
"""A replica is handed back from a spare. Another host's disk passes its test, and breaks 30 ms after
the order. The move must be finished or undone, since the spare and the old host are both sound.

--control breaks the disk 100 ms later, when it has saved the move."""

from core_cases import CONTROL, play


def has_stuck(report):
    stuck = report["unwhole_turbines"]
    return stuck, f"12 s after the hand-back, {len(stuck)} units lack a replica"


play(
    f"""duration_s = 15
array = {{ turbines = 1, hosts = 3, spares = 1, spare_after_s = 0.5 }}
event = [
  {{ at_s = 0.1, do = "cut", target = "host:0", for_ms = 1000 }},
  {{ at_s = 3, do = "hand_back", target = "host:0" }},
  {{ at_s = {3.13 if CONTROL else 3.03}, do = "failing_disk", target = "host:1" }},
]""",
    has_stuck,
)
