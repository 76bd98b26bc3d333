"""Hands a case over to _rehearse."""

import os
import sys
from pathlib import Path


def run_beside(case):
    program = Path(case).with_name("_rehearse")
    os.execv(program, [program, Path(case).with_suffix(".sh"), *sys.argv[1:]])
