#!/usr/bin/env python3
"""A spare has taken one replica of a unit. After a power cut two hosts have old disks, and the third
has the newest, but cannot save. An engineer forces the cold start ten times, with the setpoints that
the status offers, and restarts the turbine. It must run.

--control switches the third host off first."""

from core_cases import CONTROL, is_out_at_the_end, play

OFF = '{ at_s = 10, do = "kill", target = "host:1" },'
play(
    f"""duration_s = 18
array = {{ turbines = 1, hosts = 3, spares = 1, spare_after_s = 0.5 }}
operators = {{ count = 1, setpoints_per_s = 5, setpoints_until_s = 7.5 }}
event = [
  {{ at_s = 0.5, do = "kill", target = "host:2" }},
  {{ at_s = 8, do = "kill", target = ["host:0", "spare:0"], disk = "stale", for_ms = 300 }},
  {{ at_s = 8, do = "kill", target = "host:1", for_ms = 300 }},
  {{ at_s = 8.1, do = "failing_disk", target = "host:1" }},
  {OFF if CONTROL else ""}
  {{ at_s = 11, do = "reform", target = "turbine:0", every_s = 0.5, times = 10 }},
  {{ at_s = 11.3, do = "restart_turbine", target = "turbine:0", every_s = 0.5, times = 12 }},
]""",
    is_out_at_the_end,
)
