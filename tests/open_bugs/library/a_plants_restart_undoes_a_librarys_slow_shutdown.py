"""ROSCO begins to shut its turbine down at 34 s, and the plant is restarted at 60 s, with or
without warning. The turbine must not generate again. In the control the plant is left alone."""

import csv
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL = "--control" in sys.argv
TIDAL = Path("build/tidal").resolve()
ROSCO = Path("build/rosco").resolve()
SHUTDOWN = {"SD_Mode": 1, "SD_EnableTime": 1, "SD_Time": 30}
SCENARIO = f"""duration_s = 120
array = {{ turbines = 1, hosts = 3 }}
sea = {{ profile = "flood" }}
law = {{ library = "{ROSCO}/lib/libdiscon.so", input = "rm1/DISCON.IN" }}
"""
RESTART_CYCLE = 6_000
RESTART = 'event = [{{ at_s = 60, do = "kill", target = "plant", for_ms = 300, warning = {} }}]\n'


def top_power_kw(folder, scenario):
    file, out = folder / "scenario.toml", folder / "out"
    file.write_text(scenario)
    shutil.rmtree(out, ignore_errors=True)
    subprocess.run([TIDAL, "sim", file, "--out", out], capture_output=True, check=False)
    subprocess.run([TIDAL, "export", out], capture_output=True, check=True)
    with (out / "signals.csv").open() as signals:
        late = [row for row in csv.DictReader(signals) if int(row["cycle"]) > RESTART_CYCLE]
    return max(float(row["power (W)"]) for row in late) / 1e3


def case(folder):
    settings = shutil.copytree(ROSCO / "rm1", folder / "rm1") / "DISCON.IN"
    text = settings.read_text()
    for name, value in SHUTDOWN.items():
        text = re.sub(rf"(?m)^\S+( +! {name} )", rf"{value}\1", text)
    settings.write_text(text)
    events = [""] if CONTROL else [RESTART.format(warning) for warning in ("false", "true")]
    return [round(top_power_kw(folder, SCENARIO + event)) for event in events]


try:
    with tempfile.TemporaryDirectory() as scratch:
        powers_kw = case(Path(scratch))
except (OSError, subprocess.CalledProcessError) as error:
    print(f"not set up: {error}")
    sys.exit(2)
is_running = max(powers_kw) > 0
print(f"{'BUG: ' * is_running}after 60 s the turbine gives up to {powers_kw} kW")
sys.exit(int(is_running))
