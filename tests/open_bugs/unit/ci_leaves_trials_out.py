"""CI must run a trial of each promise that has any. It is read from the commands that ctest would
run. The control asks only about the trials that those name."""

import importlib
import json
import subprocess
from pathlib import Path

from _site import run_case
from trials.trial import TRIALS


def case(control):
    for file in Path("tests/system/trials").glob("*_trials.py"):
        importlib.import_module(f"trials.{file.stem}")
    words = ["ctest", "--test-dir", "build/tests/system", "--show-only=json-v1"]
    listed = subprocess.check_output(words)
    commands = [test.get("command", []) for test in json.loads(listed)["tests"]]
    named = set(TRIALS) & {word for each in commands if "trials_test.py" in each for word in each}

    def promises_of(names):
        return {promise for name in names for promise in TRIALS[name][0].split()}

    untried = promises_of(named if control else TRIALS) - promises_of(named)
    verdict = f"CI runs {len(named)} of {len(TRIALS)} trials; {len(untried)} promises get none"
    return bool(untried), verdict


run_case(case)
