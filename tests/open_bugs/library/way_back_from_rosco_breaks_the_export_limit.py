"""The farm's 10 s mean stays within 0.5% of the export limit (docs/export-limit.md).

In a drill, eight turbines run ROSCO under a settled limit, and are then switched to the shipped
law, which is the manual's way back. The control leaves the switch out.
"""

import csv
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from _site import CONTROL, TIDAL, main, need

ROSCO, LIMIT_W = Path("build/rosco").absolute(), 600e3
SWITCH = '{ at_s = 47, do = "set_law", target = "turbine:all", law = "pitch_and_brake" }'
SCENARIO = f"""
duration_s = 52
array = {{ turbines = 8, hosts = 3 }}
sea = {{ profile = "storm" }}
law = {{ library = "{ROSCO}/lib/libdiscon.so", input = "{ROSCO}/rm1/DISCON.IN" }}
event = [
  {{ at_s = 1, do = "export_limit", mw = {LIMIT_W / 1e6}, ramp_mw_min = 600 }},
  {"" if CONTROL else SWITCH}
]
"""


def case():
    need((ROSCO / "lib/libdiscon.so").exists(), "run scripts/install-rosco")
    farm_w = Counter()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "back.toml").write_text(SCENARIO)
        subprocess.run(
            [TIDAL, "drill", "back.toml", "--out", "out"], cwd=folder, capture_output=True
        )
        subprocess.run([TIDAL, "export", "out"], cwd=folder, check=True, capture_output=True)
        for row in csv.DictReader(open(next(folder.rglob("signals.csv")))):
            farm_w[int(row["cycle"])] += int(row["power (W)"])
    settled = [farm_w[cycle] for cycle in sorted(farm_w)[-1800:]]
    over = max(sum(settled[at : at + 1000]) for at in range(800)) / 1000 / LIMIT_W - 1
    return over > 0.005, (
        f"under a limit of {LIMIT_W / 1e3:.0f} kW, the farm reached {max(settled) // 1000} kW, "
        f"and its 10 s mean was {over:+.2%} from the limit"
    )


main(case)
