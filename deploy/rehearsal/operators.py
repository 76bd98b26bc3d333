"""operators.py SITE: one operator for each turbine runs `tidal set`, five times a second, until
SIGTERM. Fails if a limit that the command reported as saved is not the one shown afterwards.

They set the speed limit, because harness.load sets the power limit over HTTP at the same time."""

import collections
import concurrent.futures
import itertools
import json
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator

Status = dict[str, object]

PERIOD_S = 0.2
READS = 25  # another gateway may be a report behind
ending = threading.Event()


def tidal(*words):
    """The exit status, and the answer if there was one."""
    command = ["tidal", *map(str, words), "--dir", sys.argv[1], "--json"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    return done.returncode, json.loads(done.stdout or "{}")


def statuses_of(turbine: int) -> Iterator[Status]:
    for _ in range(READS):
        yield tidal("status", "--turbine", turbine)[1]
        time.sleep(PERIOD_S)


def fate_of(mrad_s: int, statuses: Iterable[Status]) -> str:
    """Only a status that shows another limit, even after the wait, is evidence of a loss."""
    shown = None
    for status in statuses:
        if (shown := status.get("speed_limit_urad_s")) == mrad_s * 1000:
            return "saved"
    return "unread" if shown is None else "lost"


def operate(turbine):
    counts = collections.Counter()
    for mrad_s in itertools.cycle(range(1180, 1204)):
        if ending.wait(PERIOD_S):
            return counts
        if tidal("set", "--turbine", turbine, "--speed-rad-s", mrad_s / 1000)[0] != 0:
            counts["refused or unknown"] += 1
        else:
            counts[fate_of(mrad_s, statuses_of(turbine))] += 1


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: ending.set())
    turbines = range(tidal("status")[1]["summary"]["turbines"])
    with concurrent.futures.ThreadPoolExecutor(len(turbines)) as pool:
        total = sum(pool.map(operate, turbines), collections.Counter())
    outcomes = "saved", "refused or unknown", "lost", "unread"
    print(", ".join(f"{total[outcome]} {outcome}" for outcome in outcomes))
    sys.exit(total["lost"] > 0 or total["unread"] > 0 or total["saved"] == 0)


if __name__ == "__main__":
    main()
