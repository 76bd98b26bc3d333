"""operators.py SITE: one operator for each turbine sets its power limit, five times a second, until
SIGTERM. Fails if a limit that was acknowledged as saved is not the one shown afterwards."""

import collections
import concurrent.futures
import itertools
import json
import signal
import subprocess
import sys
import threading

PERIOD_S = 0.2
LOOKS = 25  # another gateway may be a report behind
ending = threading.Event()


def tidal(*words):
    """The exit status, and the answer if there was one."""
    command = ["tidal", *map(str, words), "--dir", sys.argv[1], "--json"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    return done.returncode, json.loads(done.stdout or "{}")


def comes_to_show(turbine, limit_kw):
    for _ in range(LOOKS):
        if tidal("status", "--turbine", turbine)[1].get("power_limit_w") == limit_kw * 1000:
            return True
        threading.Event().wait(PERIOD_S)
    return False


def operate(turbine):
    counts = collections.Counter()
    for limit_kw in itertools.cycle(range(300, 500)):
        if ending.wait(PERIOD_S):
            return counts
        if tidal("set", "--turbine", turbine, "--power-kw", limit_kw)[0] != 0:
            counts["refused or unknown"] += 1
        else:
            counts["saved" if comes_to_show(turbine, limit_kw) else "lost"] += 1


signal.signal(signal.SIGTERM, lambda *_: ending.set())
turbines = range(tidal("status")[1]["summary"]["turbines"])
with concurrent.futures.ThreadPoolExecutor(len(turbines)) as pool:
    total = sum(pool.map(operate, turbines), collections.Counter())
print(
    ", ".join(f"{total[outcome]} {outcome}" for outcome in ("saved", "refused or unknown", "lost"))
)
sys.exit(total["lost"] > 0 or total["saved"] == 0)
