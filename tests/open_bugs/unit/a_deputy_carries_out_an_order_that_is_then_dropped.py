"""In the simulator, at horizon 3, only host 0 hears the plant for 30 ms, and both then restart. The
turbine must never obey a revision that its unit goes on without (P10). The control has horizon 0.
"""

import csv
import subprocess
import tempfile
from itertools import pairwise
from pathlib import Path

from _site import TIDAL, run_case

SEEDS = 30
REPEATED = "every_s = 1.0013, times = 3"
OTHERS = 'from = ["host:1", "host:2"], one_way = true'
SCENARIO = f"""duration_s = 5
array = {{ turbines = 1, hosts = 3 }}
operators = {{ count = 4, setpoints_per_s = 100 }}
event = [
  {{ at_s = 1, do = "cut", target = "plant", {OTHERS}, for_ms = 30, {REPEATED} }},
  {{ at_s = 1.028, do = "kill", target = "plant", for_ms = 50, {REPEATED} }},
  {{ at_s = 1.028, do = "kill", target = "host:0", for_ms = 400, {REPEATED} }},
]"""


def obeyed(seed, horizon):
    with tempfile.TemporaryDirectory() as folder:
        scenario, run = Path(folder) / "scenario.toml", Path(folder) / "run"
        scenario.write_text(SCENARIO)
        flags = ["--out", run, "--seed", str(seed), "--horizon", str(horizon)]
        subprocess.run([TIDAL, "sim", scenario, *flags], capture_output=True)
        subprocess.run([TIDAL, "export", run], capture_output=True, check=True)
        with open(run / "commands.csv") as file:
            rows = csv.DictReader(file)
            return [row for row in rows if (row["accepted"], row["kind"]) == ("1", "control")]


def case(control):
    for seed in range(1, SEEDS + 1):
        for earlier, later in pairwise(obeyed(seed, 0 if control else 3)):
            if int(later["revision"]) < int(earlier["revision"]):
                return True, (
                    f"with seed {seed} the turbine obeyed revision {earlier['revision']} "
                    f"({earlier['reason']}), and then {later['revision']}"
                )
    return False, f"no revision went back in {SEEDS} seeds"


run_case(case)
