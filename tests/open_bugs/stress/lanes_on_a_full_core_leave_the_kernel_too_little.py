"""290 turbines in stations of 50, on hosts of one core, which cannot carry them. Linux by default
demands 5% of each core for threads that are not real-time. The control has 100 turbines.

Needs: four cores to fill at real-time priority.
"""

import os
import time
from pathlib import Path

from _site import CORES, new_site, run_case


def real_time_cpu_s(processes: list[int]) -> float:
    threads = (each for pid in processes for each in Path(f"/proc/{pid}/task").iterdir())
    real_time = (each for each in threads if os.sched_getparam(int(each.name)).sched_priority)
    return sum(int((each / "schedstat").read_text().split()[0]) for each in real_time) / 1e9


def case(control: bool) -> tuple[bool, str]:
    with new_site(100 if control else 290, station=50) as site:
        site.start()
        os.sched_setaffinity(0, CORES[3:])
        time.sleep(20)
        processes = list(site.processes_of(("host", 0)))
        began, used = time.monotonic(), real_time_cpu_s(processes)
        time.sleep(5)
        ended = time.monotonic()
        share = (real_time_cpu_s(processes) - used) / (ended - began)
        return share > 0.95, f"real-time threads took {100 * share:.1f}% of host 0's core"


run_case(case)
