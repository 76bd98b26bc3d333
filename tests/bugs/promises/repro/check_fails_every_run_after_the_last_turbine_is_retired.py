#!/usr/bin/env python3
"""The turbine with the highest number is retired under `tidal up`. The next run in that folder has no fault, so `tidal check` must
pass it. With --control the first turbine is retired instead."""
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
    tidal(folder, "retire", "--turbine", "0" if IS_CONTROL else "3")
    end(array)
    end(up(folder))
    status, report = check(folder)
    return status != 0, f"exit {status}: {report['verdict']}; {report['missing_evidence']}"


run(main)
