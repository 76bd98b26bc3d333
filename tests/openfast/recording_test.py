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

# OpenFAST's name, its factor to the recording's unit, and the tolerance. That is the PLC's step, and
# the last of the four digits that OpenFAST logs.
SIGNALS = {
    "flow (m/s)": ("Wind1VelX", 1, 0.002),
    "rotor_speed (rad/s)": ("RotSpeed", math.pi / 30, 0.002),
    "pitch (deg)": ("BldPitch1", 1, 0.02),
    "power (W)": ("GenPwr", 1000, 100),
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
        self.assertEqual([round(float(row["time (s)"]) * 100) for row in rows], [*range(-6000, 3001)])
        outcomes = [row["unit.outcome"] for row in rows]
        self.assertEqual(outcomes, ["commanded"] * 5997 + ["missed"] * 4 + ["stopped"] * 3000)
        self.assertGreater(float(rows[6000]["power (W)"]), 490_000)
        self.assertLess(abs(float(rows[-1]["rotor_speed (rad/s)"])), 0.05)

        # Cycle 1 is at OpenFAST's time zero.
        step = CYCLES_PER_S // ROWS_PER_S
        logged = [row for row in rows if (int(row["cycle"]) - 1) % step == 0]
        self.assertGreaterEqual(len(logged), 900)
        for name, (its_name, factor, tolerance) in SIGNALS.items():
            truth = [log[its_name][int(row["cycle"]) // step] * factor for row in logged]
            worst = max(abs(float(row[name]) - value) for row, value in zip(logged, truth))
            print(f"{name} differs by {worst:.4f} at most")
            with self.subTest(name):
                self.assertLessEqual(worst, tolerance)


skip_unless_installed(BUILD)
unittest.main(argv=sys.argv[:1])
