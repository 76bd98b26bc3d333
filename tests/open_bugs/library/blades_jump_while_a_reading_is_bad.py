""""While the speed ... is briefly bad, the shipped laws and libraries hold their command"
(docs/signals.md). The library keeps its two blades 4 degrees either side of the collective pitch.
In a drill, the speed is out of range for 30 ms. The control has no bad reading.
"""

import csv
import subprocess
import tempfile
from pathlib import Path

from _site import BLADES, CONTROL, EXAMPLE, TIDAL, compile_library, main, need

EXTRA = "static void extra(float* swap) { swap[41] = swap[44] + .07f; swap[42] = swap[44] - .07f; }"
SCENARIO = f"""
duration_s = 6
array = {{ turbines = 1, hosts = 3 }}
law = {{ library = "mine.so", input = "{EXAMPLE}/settings.txt" }}
"""
BAD_READING = """
event = [{ at_s = 5, do = "sensor", target = "turbine:0", fault = "out_of_range", for_ms = 30 }]
"""


def case():
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        compile_library(folder, "mine", EXTRA)
        (folder / "blades.toml").write_text(SCENARIO + BAD_READING * (not CONTROL) + BLADES)
        subprocess.run(
            [TIDAL, "drill", "blades.toml", "--out", "out"], cwd=folder, capture_output=True
        )
        subprocess.run([TIDAL, "export", "out"], cwd=folder, check=True, capture_output=True)
        rows = list(csv.DictReader(open(next(folder.rglob("signals.csv")))))[-150:]
    need(CONTROL or any(row["not_good"] for row in rows), "no reading was bad")
    blade = "pitch_demand_1 (deg)"
    steps = [
        (round(abs(float(new[blade]) - float(old[blade])), 3), new["cycle"], new["not_good"])
        for old, new in zip(rows, rows[1:])
        if old[blade] and new[blade] and (CONTROL or new["not_good"])
    ]
    step, cycle, bad = max(steps)
    return (
        step > 1,
        f"blade 1's demand moved by {step} deg in cycle {cycle}; not good: {bad or 'none'}",
    )


main(case)
