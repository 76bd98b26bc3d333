#!/usr/bin/env python3
"""A drill latches a stop at every turbine after a second, and pauses the plant for 20 ms just before its end. The
nodes' record file is then cut to a quarter. `tidal check` has no record of most of the window, and must not say that
all held. With --control the plant is not paused."""
from common import *

SCENARIO = """
duration_s = 12
array = { turbines = 3, hosts = 3 }
[[event]]
at_s = 1
do = "pause"
target = "host:all"
for_ms = 1000
"""
LATE_PAUSE = """
[[event]]
at_s = 11.6
do = "pause"
target = "plant"
for_ms = 20
"""


def body(folder):
    with open(f"{folder}/scenario.toml", "w") as file:
        file.write(SCENARIO + LATE_PAUSE * ("--control" not in sys.argv))
    if tidal("drill", f"{folder}/scenario.toml", "--out", f"{folder}/out").returncode != 0:
        return NO_SETUP, "the drill did not pass"
    path = f"{folder}/out/records/host-0.000000.rec"
    os.truncate(path, os.path.getsize(path) // 4)
    done = tidal("check", f"{folder}/out", "--json")
    report = json.loads(done.stdout)
    return (BUG if done.returncode == 0 and not report["not_judged"] else FINE,
            f"exit {done.returncode}, \"{report['verdict']['promises']}\" for {report['turbine_cycles']} "
            f"turbine-cycles; missing_evidence {report['missing_evidence']}, not_judged {report['not_judged']}")


main(body)
