#!/usr/bin/env python3
"""During a hand-back, nothing that the leader sends arrives for 50 ms, and the other replica that
stays dies in the middle of its takeover. Outside a move, the turbine rides through that. It must do
so whenever in the move the two faults come.

--control leaves out the cut."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from core_cases import CONTROL, TIDAL, say


def is_out_after_death_at(at_s, folder):
    cut = f'{{ at_s = {at_s - 0.005:.4f}, do = "cut", one_way = true, target = "host:2", for_ms = 50 }},'
    (folder / "case.toml").write_text(f"""duration_s = 5
array = {{ turbines = 1, hosts = 3, spares = 1, spare_after_s = 0.5 }}
event = [
  {{ at_s = 0.1, do = "cut", target = "host:1", for_ms = 1200 }},
  {{ at_s = 3, do = "hand_back", target = "host:1" }},
  {"" if CONTROL else cut}
  {{ at_s = {at_s:.4f}, do = "kill", target = "host:0" }},
]""")
    command = [TIDAL, "sim", folder / "case.toml", "--seed", "11941", "--out", folder / "out"]
    subprocess.run(command, capture_output=True)
    if not (folder / "out/report.json").exists():
        say("could not set the case up")
        sys.exit(2)
    return bool(json.loads((folder / "out/report.json").read_text())["uncommanded_turbines"])


out = []
for after_us in range(20_000, 50_000, 300):
    with tempfile.TemporaryDirectory(prefix="tidal-case-") as name:
        if is_out_after_death_at(3 + after_us / 1e6, Path(name)):
            out.append(after_us)
say(f"BUG: the turbine stays out if the death comes {out} us after the order" if out else "ok: the turbine always ran on")
sys.exit(int(bool(out)))
