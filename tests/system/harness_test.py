#!/usr/bin/env python3
"""The harness neither causes nor invents a loss, and owns up to what it left out."""

import runpy
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock

from harness import faults
from harness.launcher import ROOT


@mock.patch.multiple(faults, RECOVERY_LIMIT_S=0, GIVE_UP_S=60)
class ASlowRecovery(unittest.TestCase):
    def setUp(self):
        self.injector = faults.FaultInjector(None, mock.Mock(by_load=[0]), seed=0)

    def play_an_episode(self, is_healed):
        self.injector._healed = is_healed
        with self.injector._episode("empty a gateway", []):
            pass

    def test_is_a_finding_and_is_awaited_before_the_next_fault(self):
        healed_at = time.monotonic() + 0.2
        answers = iter([False])
        self.play_an_episode(lambda _: next(answers, time.monotonic() > healed_at))
        self.assertGreater(time.monotonic(), healed_at)
        self.assertEqual(len(self.injector.findings), 1)

    def test_ends_the_run_if_it_never_comes(self):
        with mock.patch.object(faults, "GIVE_UP_S", 0), self.assertRaises(TimeoutError):
            self.play_an_episode(lambda _: False)


class ASavedLimit(unittest.TestCase):
    def fate(self, *statuses):
        operators = runpy.run_path(ROOT / "deploy/rehearsal/operators.py")
        return operators["fate_of"](1200, statuses)

    def test_is_kept_once_any_status_shows_it(self):
        old, new = {"speed_limit_urad_s": 1_199_000}, {"speed_limit_urad_s": 1_200_000}
        self.assertEqual(self.fate({}, old, new), "saved")

    def test_is_lost_if_the_status_keeps_showing_another(self):
        self.assertEqual(self.fate({}, {"speed_limit_urad_s": 1_199_000}), "lost")

    def test_is_unread_if_the_site_stops_answering(self):
        self.assertEqual(self.fate({"speed_limit_urad_s": 1_199_000}, {}), "unread")


class TheListOfSkips(unittest.TestCase):
    def test_has_whole_tests_and_parts_with_their_reasons(self):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "CTestTestfile.cmake").write_text(
                """add_test(passes true)
                add_test(whole sh -c "echo no root; exit 77")
                add_test(part echo "SKIPPED a cut")
                set_tests_properties(whole PROPERTIES SKIP_RETURN_CODE 77)"""
            )
            subprocess.check_output(["ctest", "--output-junit", "step.xml"], cwd=folder)
            listed = subprocess.check_output(
                [ROOT / "scripts/list-skipped", "step.xml"], cwd=folder, text=True
            )
        self.assertEqual(
            sorted(listed.splitlines()[1:]),
            ["  step: part: SKIPPED a cut", "  step: whole: no root"],
        )

    def status_after(self, reason, *programs):
        with tempfile.TemporaryDirectory() as folder:
            for program in programs:
                Path(folder, program).touch(0o755)
            Path(folder, "step.xml").write_text(
                f"<s><testcase name='a'><system-out>SKIPPED {reason}</system-out></testcase></s>"
            )
            command = [sys.executable, ROOT / "scripts/list-skipped", "step.xml"]
            return subprocess.run(command, cwd=folder, env={"PATH": folder}).returncode

    def test_fails_only_for_want_of_a_tool_that_could_be_installed(self):
        self.assertEqual(self.status_after("console: Chromium is not installed"), 1)
        self.assertEqual(self.status_after("ROSCO is not installed", "micromamba"), 1)
        self.assertEqual(self.status_after("ROSCO is not installed"), 0)
        self.assertEqual(self.status_after("a cut: no right to use nftables", "nft"), 0)
        self.assertEqual(self.status_after("the machine withheld CPU"), 0)


class TheListOfFailures(unittest.TestCase):
    def test_has_each_complaint_however_much_follows_it(self):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "CTestTestfile.cmake").write_text(
                """add_test(passes echo "ValueError: harmless")
                add_test(skips sh -c "echo no root; exit 77")
                add_test(raises sh -c "python3 -c 'assert 0, 409'; seq 1000; exit 1")
                add_test(ends sh -c "seq 2000; exit 1")
                add_test(hangs sh -c "echo still waiting; exec sleep 60")
                set_tests_properties(skips PROPERTIES SKIP_RETURN_CODE 77)
                set_tests_properties(hangs PROPERTIES TIMEOUT 2)"""
            )
            subprocess.run(["ctest", "--output-junit", "step.xml"], cwd=folder, capture_output=True)
            command = [ROOT / "scripts/list-failed", "step.xml", "never-ran.xml"]
            listed = subprocess.check_output(command, cwd=folder, text=True)
        self.assertRegex(listed, r"(?s)raises.*AssertionError: 409.*ends.*2000\n.*hangs")
        self.assertNotRegex(listed, "passes|skips")
        self.assertLessEqual(len(listed.splitlines()), 15)


if __name__ == "__main__":
    unittest.main()
