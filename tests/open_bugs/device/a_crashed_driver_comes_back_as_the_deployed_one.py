"""A turbine runs on the example driver. A new version is deployed for the next restart of the
service: it writes the pitch in radians, for the next firmware. Then the driver's process
crashes. "A crash or a reload keeps the maps and drivers in force" (docs/turbine-interface.md).

--control: the whole of tidal-turbine crashes instead.
"""

import os
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from _rig import CONTROL, PLANT, judge, rig_of
from harness.launcher import all_pids, stat_fields


def number_in(file, otherwise):
    return float(file.read_text()) if file.exists() else otherwise


def run_device(folder, ended):
    """Slack blades in a weak flow: only the pitch moves."""
    pitch, scans = 90.0, 0
    while not ended.wait(0.01):
        goal = number_in(folder / "pitch_demand", 90) if number_in(folder / "heartbeat", 0) else 90
        pitch, scans = pitch + max(-0.1, min(0.1, min(goal, 90) - pitch)), scans + 1
        values = {"flow": 1, "rotor_speed": (90 - pitch) / 300, "pitch": pitch}
        for name, value in (values | {"torque": 0, "power": 0, "scan_counter": scans}).items():
            (folder / "new").write_text(f"{value}\n")
            os.replace(folder / "new", folder / name)


def install(folder, source):
    words = ["cc", "-shared", "-fPIC", "-Isrc/turbine/drivers", "-xc", "-", "-o", folder / "draft"]
    subprocess.run(words, input=source, text=True, check=True)
    os.replace(folder / "draft", folder / "libfiles.so")


def crash_after_a_deploy(folder):
    source = Path("examples/driver/files.c").read_text()
    install(folder, source)
    with rig_of([], [f'[library]\npath = "{folder}/libfiles.so"\nsettings = "{folder}"\n']) as rig:
        rig.commission()
        rig.need("a start", lambda: number_in(folder / "pitch_demand", 90) < 85)
        rig.need("a lock", lambda: rig.ask("lock", "--turbine", 0, "--reason", "divers")[0] == 0)
        rig.need("feathered blades", lambda: number_in(folder / "pitch", 0) > 89.9)
        install(folder, source.replace("outputs[i], 1)", "outputs[i] / (i ? 1 : 57.29578), 1)"))
        [plant] = rig.pids([PLANT])
        drivers = [pid for pid in all_pids() if int(stat_fields(pid)[1]) == plant]
        os.kill(drivers[0] if drivers and not CONTROL else plant, signal.SIGKILL)
        time.sleep(5)
        demand = number_in(folder / "pitch_demand", 90)
        return demand != 90, (
            f"after the crash a locked turbine's device is given a pitch of {demand:g}, for 90, "
            f"and its blades are at {number_in(folder / 'pitch', 90):.0f}"
        )


def case():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        ended = threading.Event()
        device = threading.Thread(target=run_device, args=[Path(name), ended])
        device.start()
        try:
            return crash_after_a_deploy(Path(name))
        finally:
            ended.set()
            device.join()


judge(case)
