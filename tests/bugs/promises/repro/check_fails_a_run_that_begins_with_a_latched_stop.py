#!/usr/bin/env python3
"""A stop latches under `tidal up`, and rightly outlasts the restart of the array. The second run has no fault and all its records,
so `tidal check` must pass it, and say that the farm did not keep running. With --control the turbine is restarted before the first run ends."""
import json
import subprocess
import time

from lab import IS_CONTROL, TIDAL, CannotSetUp, run


def tidal(folder, *words):
    if subprocess.run([TIDAL, *words, "--dir", folder], capture_output=True).returncode:
        raise CannotSetUp(f"tidal {' '.join(words)} failed")


def up(folder):
    array = subprocess.Popen([TIDAL, "up", "--dir", folder, "--turbines", "4", "--hosts", "4"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for _ in range(700):
        time.sleep(0.1)
        if (folder / "access.json").exists():
            return array
    raise CannotSetUp("the array did not start")


def end(array):
    time.sleep(3)
    array.terminate()
    array.wait()


def check(folder):
    status = subprocess.run([TIDAL, "check", folder], capture_output=True).returncode
    return status, json.loads((folder / "report.json").read_text())


async def main(folder):
    array = up(folder := folder / "run")
    tidal(folder, "demo", "lose-two-replicas", "--turbine", "1", "--for", "1s")
    time.sleep(3)
    if IS_CONTROL:
        tidal(folder, "restart", "--turbine", "1")
    end(array)
    end(up(folder))
    status, report = check(folder)
    return status != 0, f"exit {status}: {report['verdict']}; {report['missing_evidence']}"


run(main)
