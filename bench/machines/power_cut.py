#!/usr/bin/env python3
"""Whether what gateways confirm survives a power cut of the whole site.

    power_cut.py write RUN LOG    makes and revokes tokens and sets limits, until the array dies
    power_cut.py check RUN LOG    after its restart: is all that LOG holds still so, at every gateway?

RUN is the folder of a `tidal up`. Keep LOG on a disk that does not lose its power.
"""

import argparse
import itertools
import json
import sys
import time
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

KEPT_ONE_IN = 8  # tokens; the others are revoked


class Gateway:
    def __init__(self, url, site_token):
        self.url, self.site_token = url, site_token

    def call(self, method, path, body=None, token=None):
        """The HTTP status and the answer."""
        headers = {"Authorization": f"Bearer {token or self.site_token}"}
        headers["Content-Type"] = "application/json"
        data = body and json.dumps(body).encode()
        try:
            with urlopen(
                Request(f"{self.url}/api/v1/{path}", data, headers, method=method)
            ) as reply:
                return reply.status, json.load(reply)
        except HTTPError as refusal:
            return refusal.code, {}


def confirmations(gateways):
    """Yields what must outlive the cut, until a gateway no longer answers."""
    for count, gateway in enumerate(itertools.cycle(gateways)):
        made = gateway.call("POST", "tokens", {"name": f"t{time.time_ns()}", "role": "viewer"})[1]
        if made.get("outcome") != "saved":
            continue
        if count % KEPT_ONE_IN == 0:
            yield {"token": made["token"], "status": 200}
        elif gateway.call("DELETE", f"tokens/{made['id']}")[1].get("outcome") == "saved":
            yield {"token": made["token"], "status": 401}
        status, answer = gateway.call(
            "POST", "setpoints", {"turbines": [0], "power_limit_w": count}
        )
        if status == 200:
            yield {"revision": answer["results"][0]["revision"]}


def has_kept(gateway, notes):
    while gateway.call("GET", "gateways")[1].get("ledger") != "current":
        time.sleep(0.1)
    tokens = [note for note in notes if "token" in note]
    statuses = [gateway.call("GET", "summary", token=note["token"])[0] for note in tokens]
    wrong = sum(status != note["status"] for status, note in zip(statuses, tokens))
    saved = max(note.get("revision", 0) for note in notes)
    shown = gateway.call("GET", "turbines/0")[1]["revision"]
    print(f"{gateway.url}: {wrong} of {len(tokens)} tokens wrong;", end=" ")
    print(f"revision {shown}, and {saved} was saved")
    return wrong == 0 and shown >= saved


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("mode", choices=["write", "check"])
    parser.add_argument("run", type=Path)
    parser.add_argument("log", type=Path)
    flags = parser.parse_args()
    access = json.loads((flags.run / "access.json").read_text())
    gateways = [Gateway(url, access["token"]) for url in access["gateways"]]
    if flags.mode == "write":
        with flags.log.open("a", buffering=1) as log:
            for note in confirmations(gateways):
                print(json.dumps(note), file=log)
    else:
        notes = [json.loads(line) for line in flags.log.read_text().splitlines()]
        kept = [has_kept(gateway, notes) for gateway in gateways]
        sys.exit(0 if all(kept) else 1)


if __name__ == "__main__":
    main()
