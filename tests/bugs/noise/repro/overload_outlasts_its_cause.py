#!/usr/bin/env python3
"""Drills with ever more turbines, in which every leader is paused once for 30 ms. One that misses no
cycle before the pause must not still be missing many seconds later. The bug cannot be had at will, so a
pass shows little. The sizes are for the cores that this script is given."""
import csv, os, subprocess, sys, tempfile
from pathlib import Path

SCENARIO = """
name = "one-pause"
seed = 1
duration_s = 6
array = { turbines = 30, hosts = 6 }
[[event]]
at_s = 2.5
do = "pause"
target = "leader:all"
for_ms = 30
"""


def missed(folder, turbines):
    """The cycles missed in the two seconds before the pause, and in the last two."""
    out = folder / str(turbines)
    subprocess.run(["build/tidal", "drill", folder / "scenario.toml", "--out", out, "--turbines", str(turbines)], capture_output=True)
    subprocess.run(["build/tidal", "export", out], capture_output=True)
    if not (out / "gaps.csv").exists():
        return None
    end = max((int(row[1]) for row in list(csv.reader(open(out / "commands.csv")))[1:]), default=0)
    gaps = [(int(row[1]), int(row[2])) for row in list(csv.reader(open(out / "gaps.csv")))[1:]]
    between = lambda since, until: sum(max(min(last, until) - max(first, since) + 1, 0) for first, last in gaps)
    return between(end - 580, end - 380), between(end - 220, end - 20)


def main():
    cores, seen = len(os.sched_getaffinity(0)), {}
    with tempfile.TemporaryDirectory() as folder:
        (Path(folder) / "scenario.toml").write_text(SCENARIO)
        for turbines in (cores * each for each in (30, 33, 35, 37, 39)):
            if not (counts := missed(Path(folder), turbines)) or counts[0] > turbines:
                break
            seen[turbines] = counts
            if counts[1] > 5 * turbines:
                break
    print(f"turbines: (cycles missed before the pause, and at the end) = {seen}")
    return 2 if not seen else int(any(late > 5 * turbines for turbines, (_, late) in seen.items()))


sys.exit(main())
