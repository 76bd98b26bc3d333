"""Loads an array that something else has started, until SIGTERM or the end of `--duration`:

    python3 -m harness.load SITE RUN --setpoints-per-s 100
"""

import argparse
import json
import os
import signal
import time
from pathlib import Path
from types import SimpleNamespace

from harness.client import Client
from harness.load import SteadyOperators, finish


def main():
    parser = argparse.ArgumentParser(
        description="Loads a running array, and writes RUN/record.json."
    )
    add = parser.add_argument
    add("site", type=Path, help="has access.json and, for TLS, authority.crt")
    add("run", type=Path)
    add("--setpoints-per-s", type=float, default=200)
    add("--duration", type=float, default=60, help="seconds")
    add("--onlookers", type=int, default=0, help="further operators, who only watch")
    flags = parser.parse_args()

    os.environ["SSL_CERT_FILE"] = str(flags.site / "authority.crt")
    access = json.loads((flags.site / "access.json").read_text())
    array = SimpleNamespace(access=access, turbines=0, refresh_access=lambda: None)
    array.turbines = Client(array, 0).get("/summary")["turbines"]
    operators, client = SteadyOperators(array, flags.setpoints_per_s, flags.onlookers), Client(
        array, 0
    )
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
    signal.sigtimedwait({signal.SIGTERM}, flags.duration)
    record = finish([operators], client) | {"turbines": array.turbines}
    time.sleep(1)  # for the last reports
    client.get("/status")
    flags.run.mkdir(parents=True, exist_ok=True)
    (flags.run / "record.json").write_text(json.dumps(record))


if __name__ == "__main__":
    main()
