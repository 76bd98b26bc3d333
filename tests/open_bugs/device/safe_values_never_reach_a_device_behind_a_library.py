"""A turbine on the example driver, files.c, has `safe = 90` for its pitch in the map. It is
starting when the service is stopped. `safe` is "an output's value in the safe state"
(docs/turbine-map.md), so the device must then hold 90. To refuse `safe` in such a map would be
right too.

--control: the turbine is on Modbus.
"""

import os
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from _rig import CONTROL, PLANT, Plc, judge, rig_of


def number_in(file, otherwise):
    return float(file.read_text()) if file.exists() else otherwise


def run_device(folder, ended):
    """Slack blades in a weak flow: only the pitch moves."""
    pitch, scans = 90.0, 0
    while not ended.wait(0.01):
        goal = number_in(folder / "pitch_demand", 90) if number_in(folder / "heartbeat", 0) else 90
        pitch, scans = pitch + max(-0.1, min(0.1, goal - pitch)), scans + 1
        values = {
            "flow": 1,
            "rotor_speed": (90 - pitch) / 300,
            "pitch": pitch,
            "torque": 0,
            "power": 0,
            "scan_counter": scans,
        }
        for name, value in values.items():
            (folder / "new").write_text(f"{value}\n")
            os.replace(folder / "new", folder / name)


def stop_while_starting(plcs, text, told_pitch, heartbeat):
    with rig_of(plcs, [text]) as rig:
        if rig.init.returncode == 2 and "safe" in rig.init.stderr and not CONTROL:
            return False, "the map is refused: " + rig.init.stderr.strip()
        rig.commission()
        rig.need("a start", lambda: told_pitch() < 70)
        rig.terminate(PLANT)
        time.sleep(0.5)
        return (
            told_pitch() != 90,
            f"in the safe state the heartbeat is {heartbeat():g} and pitch_demand is "
            f"{told_pitch():g}, for safe = 90",
        )


def case():
    if CONTROL:
        plc = Plc()
        return stop_while_starting(
            [plc],
            plc.map(pitch_demand="safe = 90"),
            lambda: plc.ask("holding", 100) / 100,
            lambda: plc.ask("holding", 103),
        )
    with tempfile.TemporaryDirectory() as name:
        folder, ended = Path(name), threading.Event()
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-Isrc/turbine/drivers",
                "examples/driver/files.c",
                "-o",
                folder / "libfiles.so",
            ],
            check=True,
        )
        device = threading.Thread(target=run_device, args=[folder, ended])
        device.start()
        text = (
            f'[library]\npath = "{folder}/libfiles.so"\nsettings = "{folder}"\n\n'
            '[[output]]\nname = "pitch_demand"\nsafe = 90\n'
        )
        try:
            return stop_while_starting(
                [],
                text,
                lambda: number_in(folder / "pitch_demand", 90),
                lambda: number_in(folder / "heartbeat", 0),
            )
        finally:
            ended.set()
            device.join()


judge(case)
