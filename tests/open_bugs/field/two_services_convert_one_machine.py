"""Three machines each run a host, and beside it a gateway or the plant, as `tidal init` allows. The
site is stopped under format 11, and each machine then boots with this release, so systemd starts
its two services together. None may end with status 2, after which systemd does not try again.
--control: a machine's services start one after the other.

Needs: earlier releases.
"""

import os
import subprocess
import time
from pathlib import Path

from _surroundings import CONTROL, TIDAL, main, require, wait_until

ADDRESSES = ["127.201.1.1", "127.201.1.2", "127.201.1.3"]
PARTS = [
    (0, "plant", 0),
    (0, "host", 0),
    (1, "gateway", 0),
    (1, "host", 1),
    (2, "gateway", 1),
    (2, "host", 2),
]
TURBINES = 8


def case(folder, _):
    old, site, services = Path(os.environ["TIDAL_793F886A"]) / "tidal", folder / "site", {}
    subprocess.run(
        [
            old,
            "init",
            site,
            "--turbines",
            str(TURBINES),
            "--data",
            "data",
            "--hosts",
            *ADDRESSES,
            "--plants",
            ADDRESSES[0],
            "--gateways",
            *ADDRESSES[1:],
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )

    def launch(tidal, part):
        machine, kind, number = part
        config = site / "machines" / ADDRESSES[machine] / "array.toml"
        services[part] = subprocess.Popen(
            [tidal, "host", "--config", config, f"--{kind}", str(number)]
        )

    def stop():
        for service in services.values():
            service.terminate()
            service.wait()

    def run(tidal, *words):
        return subprocess.run([tidal, *words, "--dir", site], capture_output=True, text=True)

    try:
        for part in PARTS:
            launch(old, part)
        require(
            wait_until(
                lambda: run(old, "set", "--all", "--power", "300kW").returncode == 0, 30, 0.5
            ),
            "no start",
        )
        time.sleep(2)
        stop()
        for part in PARTS:
            launch(TIDAL, part)
            time.sleep(1 if CONTROL else 0)

        def is_whole():
            for part, service in list(services.items()):  # as the units have it
                if service.poll() == 1:
                    launch(TIDAL, part)
            return f"{3 * TURBINES} of {3 * TURBINES} replicas" in run(TIDAL, "status").stdout

        if wait_until(is_whole, 20, 1) and all(
            service.poll() is None for service in services.values()
        ):
            return False, "every service runs, and all replicas are reintegrated"
        print(run(TIDAL, "status").stdout)
        refused = [
            f"{kind} {number}"
            for (_, kind, number), service in services.items()
            if service.poll() == 2
        ]
        require(refused, "another cause")
        return True, f"these ended with status 2, and stay down: {', '.join(refused)}"
    finally:
        stop()


main(case)
