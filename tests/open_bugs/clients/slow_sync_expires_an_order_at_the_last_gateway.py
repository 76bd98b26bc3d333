#!/usr/bin/env python3
"""LISTED-53: one gateway is killed, and the other's disk then stalls for half a second. An order
that is given meanwhile, as the console gives it, must still be applied.
`--control` leaves out the stall."""

import contextlib
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "system"))
from harness.client import Client, results_of  # noqa: E402
from harness.disk import Disk  # noqa: E402
from harness.launcher import GATEWAYS, LONG_WAIT_S, ROOT, Site  # noqa: E402

LIFETIME_CYCLES = 42


def outcomes_of_an_order(site):
    for machine in site.addresses:
        site.deploy(machine)
    disk = Disk(site.home(GATEWAYS[1]))
    for machine in site.addresses:
        site.launch(machine, **(disk.environment if machine == GATEWAYS[1] else {}))
    client = Client(site, seed=0)
    client.wait_for_service()
    site.kill(GATEWAYS[0])
    with contextlib.nullcontext() if "--control" in sys.argv else disk.stalled():
        now = client.get("/cycles", 1)
        order = {"turbines": [0], "power_limit_w": 120_000, "id": "1" * 16, "first_attempt": True}
        order["expires_cycle"] = [now["cycles"][0] + LIFETIME_CYCLES]
        read_answer = client.write(1, "/setpoints", order, wait_s=LONG_WAIT_S)
        time.sleep(0.5)
    return [result["outcome"] for result in results_of(read_answer())]


with tempfile.TemporaryDirectory(prefix="tidal-") as folder:
    two_turbines = Site(ROOT / "build/recorded_syncs/tidal", Path(folder), turbines=2, hosts=3)
    try:
        outcomes = outcomes_of_an_order(two_turbines)
    except TimeoutError as error:
        print(f"NOT SET UP: {error}")
        sys.exit(2)
    finally:
        two_turbines.stop()
print("The order was saved." if outcomes == ["saved"] else f"BUG: the order ended as {outcomes}.")
sys.exit(outcomes != ["saved"])
