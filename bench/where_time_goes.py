#!/usr/bin/env python3
"""Runs a drill, and says where its time went: in each kind of process, and within the cycle."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

BUILD = Path(__file__).resolve().parent.parent / "build"
KINDS = {" seat ": "replicas", " plant ": "plants",
         " gateway ": "gateways", "tidal-law-host": "libraries", " drill ": "drill"}
FIGURES = ("unserved_per_million", "latched_stops", "steal_s", "controller_cores",
           "bytes_per_turbine_cycle", "datagrams_per_turbine_cycle", "setpoint_ack_ms_p99",
           "setpoint_effect_ms_p99")
Usage = dict[tuple[str, str], list[float]]  # seconds, by kind of process and thread


def kind_of(process: Path) -> str | None:
    words = (process / "cmdline").read_text(errors="replace").replace("\0", " ")
    kinds = (kind for mark, kind in KINDS.items() if mark in words)
    return next(kinds, None) if "tidal" in words and "python" not in words else None


def usage() -> Usage:
    """Of each thread: its time in user code, in the kernel, and waiting for a core."""
    used: Usage = {}
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    for process in Path("/proc").glob("[0-9]*"):
        try:
            kind = kind_of(process)
            for thread in (process / "task").iterdir() if kind else ():
                fields = (thread / "stat").read_text().rpartition(")")[2].split()
                queued_s = int((thread / "schedstat").read_text().split()[1]) / 1e9
                times = [int(fields[11]) * tick_s, int(fields[12]) * tick_s, queued_s]
                used[str(kind), thread.name] = times
        except OSError:
            continue  # it has ended
    return used


def machine_s() -> dict[str, float]:
    names = "user", "nice", "kernel", "idle", "disk", "irq", "softirq", "withheld"
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {name: int(count) / os.sysconf("SC_CLK_TCK") for name, count in zip(names, ticks)}


def cores_used(seconds: float) -> dict[str, object]:
    """Reading /proc takes a while, so each thread's two readings are about as far apart."""
    began, before, machine_before = time.monotonic(), usage(), machine_s()
    time.sleep(seconds)
    span_s, after, machine_after = time.monotonic() - began, usage(), machine_s()
    cores: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0, 0.0])
    for key in before.keys() & after.keys():
        for part, (old, new) in enumerate(zip(before[key], after[key])):
            cores[key[0]][part] += (new - old) / span_s
    return {
        "user, kernel, queued": {kind: [round(n, 2) for n in cores[kind]] for kind in cores},
        "machine": {name: round((machine_after[name] - machine_before[name]) / span_s, 2)
                    for name in machine_after},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", help="one that lasts ten seconds or more")
    parser.add_argument("--tidal", default=BUILD / "tidal", help="the build to measure")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        command = [flags.tidal, "drill", flags.scenario, "--out", folder]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as drill:
            assert drill.stdout
            if not any("commanded" in line for line in drill.stdout):
                raise SystemExit("The array did not start.")
            time.sleep(2)
            found = cores_used(4)
            drill.stdout.read()
        report = json.loads((Path(folder) / "report.json").read_text())
        stages = json.loads(subprocess.check_output([BUILD / "tidal-cycle-times", folder]))
    figures = {name: report[name] for name in FIGURES}
    print(json.dumps(found | {"stages": stages, "status": drill.returncode} | figures))


if __name__ == "__main__":
    main()
