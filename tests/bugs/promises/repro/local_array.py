"""An array under `tidal up`, and the check of its run."""
import json
import subprocess
import time

from lab import TIDAL, CannotSetUp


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
