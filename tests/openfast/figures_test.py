#!/usr/bin/env python3
"""figures_test.py BUILD LAW HERTZ: runs `tidal law openfast` as the manual does, and judges the run
again from OpenFAST's own log, so that the command cannot pass on figures of its own making."""

import math
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from openfast_log import ROWS_PER_S, columns_of, skip_unless_installed

BUILD, LAW, HERTZ = Path(sys.argv[1]), sys.argv[2], sys.argv[3]


def between(column, from_s, to_s):
    return column[from_s * ROWS_PER_S : to_s * ROWS_PER_S + 1]


def changes_per_s(values):
    return [(after - before) * ROWS_PER_S for before, after in zip(values, values[1:])]


class InOpenFast(unittest.TestCase):
    def test_the_turbine_keeps_to_its_figures(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        rosco = [BUILD / "rosco/lib/libdiscon.so", "--input", BUILD / "rosco/rm1/DISCON.IN"]
        command = [BUILD / "tidal", "law", "openfast", *(rosco if LAW == "rosco" else [LAW])]
        command += ["--pitch-bandwidth-hz", HERTZ, "--out", folder]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        print(done.stdout)

        # ROSCO hunts at rated flow when it runs alone too: see docs/openfast.md.
        excused = ["pitch travel in 2.0 m/s"] if LAW == "rosco" else []
        lines = done.stdout.splitlines()
        missed = [line.split(",")[0].strip() for line in lines if "MISSED" in line]
        self.assertEqual((missed, done.returncode), (excused, len(excused)))

        log = columns_of(folder / f"{HERTZ}-hz" / "MHK_RM1_Floating.out")
        flow, pitch, power = log["Wind1VelX"], log["BldPitch1"], log["GenPwr"]
        self.assertGreater(log["Time"][-1], 209)
        self.assertEqual([round(value, 2) for value in between(flow, 110, 112)[::20]], [2.0, 2.9])
        self.assertLess(max(log["RotSpeed"]) * math.pi / 30, 1.2 * 1.204)
        means_kw = [sum(power[row : row + 100]) / 100 for row in range(len(power) - 100)]
        self.assertTrue(495 < max(means_kw) < 505, max(means_kw))
        at_rated_flow = 1.3 if excused else 0.3
        for from_s, to_s, most in (45, 65, 0.3), (90, 110, at_rated_flow), (125, 135, 0.3):
            rates = changes_per_s(between(pitch, from_s, to_s))
            self.assertLess(sum(map(abs, rates)) / len(rates), most, from_s)
        for from_s, to_s in (135, 160), (195, 209):
            feathering = [value for value in between(pitch, from_s, to_s) if 30 < value < 80]
            self.assertGreater(min(changes_per_s(feathering)), 9.8, from_s)
            self.assertLess(abs(log["RotSpeed"][to_s * ROWS_PER_S]), 0.5)


skip_unless_installed(BUILD)
unittest.main(argv=sys.argv[:1])
