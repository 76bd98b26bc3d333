"""Drills with ever more turbines on three cores, in which every leader is paused once for 30 ms.
One that misses no cycle before the pause must not still be missing many seconds later. The bug
cannot be had at will, so a pass shows little. The control has no pause.

Needs: three cores to fill at real-time priority.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from _site import TIDAL, NotSetUp, run_case
from judge.history import csv_rows

CALM = """seed = 1
duration_s = 6
array = { turbines = 30, hosts = 6 }
"""
PAUSE = 'event = [{ at_s = 2.5, do = "pause", target = "leader:all", for_ms = 30 }]'


def missed_early_and_late(scenario, folder, turbines):
    """The cycles missed in the two seconds before the pause, and in the last two. None if the
    array did not start."""
    file, out = folder / "scenario.toml", Path(tempfile.mkdtemp(dir=folder))
    file.write_text(scenario)
    words = [TIDAL, "drill", file, "--out", out, "--turbines", str(turbines)]
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode not in (0, 1, 3):
        raise NotSetUp(f"`tidal drill` exits with {done.returncode}: {done.stderr}")
    if subprocess.run([TIDAL, "export", out], capture_output=True).returncode:
        return None
    end = max((int(row[1]) for row in csv_rows(out / "commands.csv", range(turbines))), default=0)
    gaps = [(int(row[1]), int(row[2])) for row in csv_rows(out / "gaps.csv", range(turbines))]

    def between(since, until):
        return sum(max(min(last, until) - max(first, since) + 1, 0) for first, last in gaps)

    return between(end - 580, end - 380), between(end - 220, end - 20)


def case(control):
    os.sched_setaffinity(0, cores := sorted(os.sched_getaffinity(0))[:3])
    sizes = [len(cores) * each for each in (30, 33, 35, 37, 39)]
    for turbines in sizes:
        with tempfile.TemporaryDirectory() as folder:
            missed = missed_early_and_late(CALM + PAUSE * (not control), Path(folder), turbines)
        print(f"{turbines} turbines missed {missed} cycles before the pause and at the end")
        if not missed or missed[0] > turbines:
            if turbines == sizes[0]:
                raise NotSetUp("this machine cannot carry the smallest of the drills")
            break
        if missed[1] > 5 * turbines:
            return True, f"{turbines} turbines are still overloaded at the end"
    return False, "no overload outlasted the pause"


run_case(case)
