#!/usr/bin/env python3
"""Checks that what the gateways confirm survives a real power cut of the entire site.

    power_cut.py write RUN LOG    makes and revokes tokens and sets limits, until the array dies
    power_cut.py check RUN LOG    after its restart: does every gateway still have all that is in LOG?

RUN is the folder of a `tidal up`. Keep LOG on a disk that does not lose its power.
"""

import argparse
import itertools
import json
import sys
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/system"))
from harness.client import Client, body_of, results_of
from harness.launcher import LONG_WAIT_S, wait_until
from judge import gateways, verdict

KEPT_ONE_IN = 8  # tokens; the others are revoked


def confirmations(client):
    """Yields what must outlive the cut, until a gateway no longer answers."""
    for count, gateway in enumerate(itertools.cycle((0, 1))):
        ask = partial(client.ask, gateway, wait_s=LONG_WAIT_S)
        answer = ask("/tokens", {"name": f"t{time.time_ns()}", "role": "viewer"})
        if answer["status"] <= 0:
            return
        if (made := body_of(answer)).get("outcome") != "saved":
            continue
        if count % KEPT_ONE_IN == 0:
            yield {"token": made["token"], "status": 200}
        elif body_of(ask(f"/tokens/{made['id']}", method="DELETE")).get("outcome") == "saved":
            yield {"token": made["token"], "status": 401}
        if (answer := ask("/setpoints", {"turbines": [0], "power_limit_w": count}))[
            "status"
        ] == 200:
            yield {"revision": results_of(answer)[0]["revision"]}


def state_at(client, gateway, confirmed):
    wait_until(lambda: (client.read("/gateways", gateway) or {}).get("ledger") == "current", 3600)
    tokens = (one["token"] for one in confirmed if "token" in one)
    statuses = {token: client.ask(gateway, "/summary", token=token)["status"] for token in tokens}
    revision = client.get("/turbines/0", gateway)["revision"]
    print(f"gateway {gateway}: {len(statuses)} tokens tried, revision {revision}")
    return {"gateway": gateway, "confirmed": confirmed, "statuses": statuses, "revision": revision}


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("mode", choices=["write", "check"])
    parser.add_argument("run", type=Path)
    parser.add_argument("log", type=Path)
    flags = parser.parse_args()
    access = json.loads((flags.run / "access.json").read_text())
    client = Client(SimpleNamespace(access=access, turbines=1), 0)
    if flags.mode == "write":
        with flags.log.open("a", buffering=1) as log:
            for note in confirmations(client):
                print(json.dumps(note), file=log)
    else:
        confirmed = [json.loads(line) for line in flags.log.read_text().splitlines()]
        states = (state_at(client, gateway, confirmed) for gateway in (0, 1))
        checks = [gateways.confirmed_changes_survive]
        findings = [finding for state in states for finding in verdict.breaches(state, checks)]
        verdict.print_findings(findings)
        sys.exit(1 if findings or not confirmed else 0)


if __name__ == "__main__":
    main()
