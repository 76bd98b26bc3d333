#!/usr/bin/env python3
"""Each example of a speed in docs/command-line.md must be one that `tidal set` takes."""
import re
from array_common import *


def test(array):
    row = re.search(r"^\| speed \|(.*?)\|", open("docs/command-line.md").read(), re.M)
    if not row:
        raise NotSetUp("the page has no examples of a speed")
    array.up("--turbines", "3", "--hosts", "3")
    statuses = {speed: array.tidal("set", "--turbine", "0", "--speed", speed).returncode for speed in re.findall("`(.*?)`", row[1])}
    return 2 in statuses.values(), f"the examples exit with {statuses}"


main(test)
