"""The simulator must play a move to a spare with whole gateways, or their oracle cannot judge one.
The control's gateways are only links."""

import subprocess
import tempfile
from pathlib import Path

from _site import TIDAL, NotSetUp, run_case

SCENARIO = """duration_s = 3
array = { turbines = 1, hosts = 3, spares = 1, whole_gateways = %s }
event = [{ at_s = 0.5, do = "drain", target = "host:0" }]"""


def case(control):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "move.toml").write_text(SCENARIO % ("false" if control else "true"))
        words = [TIDAL, "sim", "move.toml", "--out", "run"]
        done = subprocess.run(words, cwd=folder, capture_output=True, text=True)
    is_refused = "is maintenance" in " ".join(done.stderr.split())
    if not is_refused and done.returncode not in (0, 3):
        raise NotSetUp(done.stdout + done.stderr)
    return is_refused, "the scenario is refused" if is_refused else "the move is played and judged"


run_case(case)
