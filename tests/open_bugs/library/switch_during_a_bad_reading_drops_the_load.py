"""A law takes over with a bump of at most 1.5 degrees and a tenth of rated torque
(docs/control-law.md), and holds its command while a reading is briefly bad (docs/signals.md).

In a drill at full load, each turbine's speed is out of range once, for 70 ms, which stops no
turbine. At about that time it is switched to `storm_control`. The control switches a second later.
"""

import csv
import subprocess
import tempfile
from pathlib import Path

from _site import CONTROL, TIDAL, main, need

TURBINES, RATED_NM = 8, 8300
SCENARIO = f"""
duration_s = 21
array = {{ turbines = {TURBINES}, hosts = 3 }}

[[event]]
at_s = {19 if CONTROL else 18}
do = "set_law"
target = "turbine:all"
law = "storm_control"
""" + "".join(
    f"""
[[event]]
at_s = {17.96 + 0.03 * turbine:.2f}
do = "sensor"
target = "turbine:{turbine}"
fault = "out_of_range"
for_ms = 70
"""
    for turbine in range(TURBINES)
)


def case():
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "switch.toml").write_text(SCENARIO)
        subprocess.run(
            [TIDAL, "drill", "switch.toml", "--out", "out"], cwd=folder, capture_output=True
        )
        subprocess.run([TIDAL, "export", "out"], cwd=folder, check=True, capture_output=True)
        signals, commands, events = (
            list(csv.DictReader(open(next(folder.rglob(f"{table}.csv")))))
            for table in ("signals", "commands", "events")
        )
    need(any(row["not_good"] for row in signals), "no reading was bad")
    obeyed = {
        (row["turbine"], row["cycle"])
        for row in commands
        if row["kind"] == "control" and row["reason"] == "accepted"
    }
    torque, pitch, bumped = "torque_demand (Nm)", "pitch_demand (deg)", []
    for turbine in map(str, range(TURBINES)):
        rows = [row for row in signals if row["turbine"] == turbine][-400:]
        for at, (old, new) in enumerate(zip(rows, rows[1:])):
            if (turbine, new["cycle"]) not in obeyed or not old[torque]:
                continue
            if float(old[torque]) - float(new[torque]) > RATED_NM / 10:
                later = [row for row in rows[at : at + 100] if not row["not_good"]]
                top = max(float(row["rotor_speed (rad/s)"]) for row in later)
                print(
                    f"turbine {turbine}, cycle {new['cycle']}: torque {old[torque]} -> "
                    f"{new[torque]} Nm,",
                    f"pitch {old[pitch]} -> {new[pitch]} deg; then {top / 1.204:.0%} of rated "
                    "speed,",
                    f"and {max(int(row['power (W)']) for row in later) // 1000} kW",
                )
                bumped.append(turbine)
    tripped = sorted({row["turbine"] for row in events if row["event"] == "overspeed"})
    return bool(bumped), f"the load was dropped at turbines {bumped}; overspeed trips at {tripped}"


main(case)
