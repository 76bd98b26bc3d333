#!/usr/bin/env python3
"""During a hand-back, a replica that stays dies, and the one that leaves pauses for 50 ms. Outside
a move, the turbine rides through that. It must do so whenever in the move the two faults come.

--control leaves out the pause."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from core_cases import CONTROL, TIDAL, say


def is_out_after_death_at(at_s, folder):
    pause = f'{{ at_s = {at_s - 0.005:.3f}, do = "pause", target = "spare:0", for_ms = 50 }},'
    (folder / "case.toml").write_text(f"""duration_s = 6
array = {{ turbines = 1, hosts = 3, spares = 1, spare_after_s = 0.5 }}
event = [
  {{ at_s = 0.1, do = "cut", target = "host:1", for_ms = 1200 }},
  {{ at_s = 3, do = "hand_back", target = "host:1" }},
  {"" if CONTROL else pause}
  {{ at_s = {at_s:.3f}, do = "kill", target = "host:0" }},
]""")
    subprocess.run([TIDAL, "sim", folder / "case.toml", "--out", folder / "out"], capture_output=True)
    if not (folder / "out/report.json").exists():
        say("could not set the case up")
        sys.exit(2)
    return bool(json.loads((folder / "out/report.json").read_text())["uncommanded_turbines"])


out = []
for after_ms in range(0, 100, 3):
    with tempfile.TemporaryDirectory(prefix="tidal-case-") as name:
        if is_out_after_death_at(3 + after_ms / 1e3, Path(name)):
            out.append(after_ms)
say(f"BUG: the turbine stays out if the death comes {out} ms after the order" if out else "ok: the turbine always ran on")
sys.exit(int(bool(out)))
