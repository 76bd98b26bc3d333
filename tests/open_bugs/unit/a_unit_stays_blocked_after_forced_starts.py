"""One seed of the campaign, in which a turbine is never commanded again after forced cold starts
(G2, P9). A change to the protocol changes what a seed does, so a pass shows little. The control
takes the next seed."""

import re
import subprocess

from _site import TIDAL, NotSetUp, run_case

SEED = 4023877


def case(control):
    words = [TIDAL, "campaign", "--seeds", str(SEED + control), "--only", "directed"]
    done = subprocess.run(words, capture_output=True, text=True)
    if symptom := re.search(r"no recovery: no commands.*", done.stdout):
        return True, symptom[0]
    if done.returncode:
        raise NotSetUp(done.stdout + done.stderr)
    return False, "every turbine recovered"


run_case(case)
