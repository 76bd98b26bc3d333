#!/usr/bin/env python3
"""Every host's links are 20 ms slow from the first cycle to the last, and the turbine is never served.
That excuses all of P4, so the report must not call it held."""
from common import *

SCENARIO = """
duration_s = 6
[array]
turbines = 1
hosts = 3
[[event]]
at_s = 0
do = "degrade"
target = "host:all"
delay_ms = 20
"""


def body(folder):
    report = Sim(folder, SCENARIO).report
    if report["unserved_per_million"] < 980_000:
        return NO_SETUP, "the turbine was served"
    verdict = report["promises"]["P4"]["verdict"]
    return (BUG if verdict == "held" else FINE,
            f"{report['unserved']} of {report['turbine_cycles']} cycles unserved, and P4 is \"{verdict}\"")


main(body)
