#!/usr/bin/env python3
"""Sets up the case of a bug that journal/bugs calls open. Exits 77 if it shows, which ctest lists
as skipped, and 0 if it does not."""

import argparse
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from harness.launcher import ROOT
from judge.history import csv_rows

EXPECTED_FAILURE = 77

ONE_PAUSE = """seed = 1
duration_s = 6
array = { turbines = 30, hosts = 6 }
event = [{ at_s = 2.5, do = "pause", target = "leader:all", for_ms = 30 }]"""


def run(tidal, verb, scenario, folder, *flags):
    """Returns the run's folder. A broken promise is no error here."""
    file, out = folder / "scenario.toml", Path(tempfile.mkdtemp(dir=folder))
    file.write_text(scenario)
    words = [tidal, verb, file, "--out", out, *map(str, flags)]
    done = subprocess.run(words, capture_output=True, text=True, check=False)
    if done.returncode not in (0, 1):
        sys.exit(f"`tidal {verb}` exits with {done.returncode}: {done.stderr}")
    return out


def missed_early_and_late(tidal, folder, turbines):
    """The cycles missed in the two seconds before the pause, and in the last two. None if the
    array did not start."""
    out = run(tidal, "drill", ONE_PAUSE, folder, "--turbines", turbines)
    if subprocess.run([tidal, "export", out], capture_output=True, check=False).returncode:
        return None
    end = max((int(row[1]) for row in csv_rows(out / "commands.csv", range(turbines))), default=0)
    gaps = [(int(row[1]), int(row[2])) for row in csv_rows(out / "gaps.csv", range(turbines))]

    def between(since, until):
        return sum(max(min(last, until) - max(first, since) + 1, 0) for first, last in gaps)

    return between(end - 580, end - 380), between(end - 220, end - 20)


def overload_outlasts_its_cause(tidal, folder):
    """Drills with ever more turbines on three cores, in which every leader is paused once for
    30 ms. One that misses no cycle before the pause must not still be missing many seconds later.
    The bug cannot be had at will, so a pass shows little."""
    os.sched_setaffinity(0, cores := sorted(os.sched_getaffinity(0))[:3])
    sizes = [len(cores) * each for each in (30, 33, 35, 37, 39)]
    for turbines in sizes:
        missed = missed_early_and_late(tidal, folder, turbines)
        print(f"{turbines} turbines missed {missed} cycles before the pause and at the end")
        if not missed or missed[0] > turbines:
            if turbines == sizes[0]:
                print("SKIPPED: this machine cannot carry the smallest of the drills.")
                sys.exit(EXPECTED_FAILURE)
            break
        if missed[1] > 5 * turbines:
            return f"{turbines} turbines are still overloaded at the end"
    return None


def disabled_test(program: str, case: str, symptom: str) -> Callable[[Path, Path], str | None]:
    """A case in virtual time, which its own test program leaves out."""

    def show(tidal: Path, _folder: Path) -> str | None:
        words = [tidal.parent / "tests" / program, "--gtest_also_run_disabled_tests"]
        done = subprocess.run(
            [*words, f"--gtest_filter={case}"], stdout=subprocess.PIPE, text=True, check=False
        )
        print(done.stdout)
        if "] 1 test from 1 test suite ran" not in done.stdout:
            sys.exit(f"{program} did not run {case} to its end: check that it has that one test.")
        return symptom if done.returncode else None

    return show


CASES = {
    "HOLD-4": disabled_test(
        "gateway_tests",
        "AWitness.DISABLED_WithAVeryOldDisk*",
        "the unit stays held, though its disks have not gone back",
    ),
    "NOISE-3": overload_outlasts_its_cause,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bug", choices=CASES)
    parser.add_argument("--tidal", type=Path, default=ROOT / "build/tidal")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tidal-bug-") as folder:
        shown = CASES[flags.bug](flags.tidal, Path(folder))
    if shown:
        print(f"EXPECTED FAILURE of the open bug {flags.bug}: {shown}")
        sys.exit(EXPECTED_FAILURE)
    print(f"{flags.bug} did not show.")


if __name__ == "__main__":
    main()
