#!/usr/bin/env python3
"""recording_test.py BUILD: takes the turbine's control away while it runs in OpenFAST, and compares
the recording of that stop with OpenFAST's own log."""

import csv
import math
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from openfast_log import ROWS_PER_S, columns_of, skip_unless_installed

BUILD = Path(sys.argv[1])
LOST_AT_S = 66
CYCLES_PER_S = 100

# Cycle 1 is at OpenFAST's time zero, and what the PLC measures then takes a cycle to arrive.
CYCLE_OF_TIME_ZERO = 2

# OpenFAST's name, its factor to the recording's unit, and the tolerance. That is the PLC's
# resolution and the log's last digit. Pitch and power also pass between the two programs one step
# late, in which the blades turn by up to 0.1 degrees, and the power by under 1% of the rating.
SIGNALS = {
    "flow (m/s)": ("Wind1VelX", 1, 0.002),
    "rotor_speed (rad/s)": ("RotSpeed", math.pi / 30, 0.002),
    "pitch (deg)": ("BldPitch1", 1, 0.12),
    "power (W)": ("GenPwr", 1000, 5000),
}


class InOpenFast(unittest.TestCase):
    def test_a_recording_matches_its_log(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        command = [str(BUILD / "tidal"), "law", "openfast", "pitch_and_brake", "--out", str(folder)]
        command += ["--pitch-bandwidth-hz", "1", "--lose-control-at", f"{LOST_AT_S}s"]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        self.assertIn("the turbine tripped: watchdog", done.stdout)

        log = columns_of(folder / "1-hz" / "MHK_RM1_Floating.out")
        with (folder / "1-hz" / "recording.csv").open() as file:
            rows = list(csv.DictReader(file))
        offsets = [round(float(row["time (s)"]) * CYCLES_PER_S) for row in rows]
        self.assertEqual(offsets, [*range(-6000, 3001)])
        outcomes = [row["unit.outcome"] for row in rows]
        self.assertEqual(outcomes, ["commanded"] * 5997 + ["missed"] * 4 + ["stopped"] * 3000)
        self.assertGreater(float(rows[6000]["power (W)"]), 490_000)
        self.assertLess(abs(float(rows[-1]["rotor_speed (rad/s)"])), 0.05)

        step = CYCLES_PER_S // ROWS_PER_S
        by_time = {int(row["cycle"]) - CYCLE_OF_TIME_ZERO: row for row in rows}
        logged = {time // step: row for time, row in by_time.items() if time % step == 0}
        self.assertGreaterEqual(len(logged), 900)
        # OpenFAST's case has no brake, so it logs the brake's work as the generator's.
        unbraked = {at: it for at, it in logged.items() if float(it["rotor_speed (rad/s)"]) > 0.1}
        self.assertGreater(len(unbraked), 620)
        for name, (its_name, factor, tolerance) in SIGNALS.items():
            compared = unbraked if its_name == "GenPwr" else logged
            truth = [value * factor for value in log[its_name]]
            worst = max(abs(float(row[name]) - truth[at]) for at, row in compared.items())
            print(f"{name} differs by {worst:.4f} at most")
            with self.subTest(name):
                self.assertLessEqual(worst, tolerance)


skip_unless_installed(BUILD)
unittest.main(argv=sys.argv[:1])
