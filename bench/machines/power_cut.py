#!/usr/bin/env python3
"""Whether what gateways confirm survives a power cut of the whole site.

    power_cut.py write RUN LOG    makes and revokes tokens and sets limits, until the array dies
    power_cut.py check RUN LOG    after its restart: is all that LOG holds still so, at every gateway?

RUN is the folder of a `tidal up`. Keep LOG on a disk that does not lose its power.
"""

import itertools
import json
import sys
import time
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

if len(sys.argv) != 4:
    sys.exit(__doc__)
mode, run, log = sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3])
access = json.loads((run / "access.json").read_text())


def call(gateway, method, path, body=None, token=access["token"]):
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    data = body and json.dumps(body).encode()
    try:
        with urlopen(Request(f"{gateway}/api/v1/{path}", data, headers, method=method)) as answer:
            return answer.status, json.load(answer)
    except HTTPError as refusal:
        return refusal.code, {}


def write(note):
    for count, gateway in enumerate(itertools.cycle(access["gateways"])):
        made = call(gateway, "POST", "tokens", {"name": f"t{time.time_ns()}", "role": "viewer"})[1]
        if made.get("outcome") != "saved":
            continue
        if count % 8 == 0:
            note(token=made["token"], status=200)
        elif call(gateway, "DELETE", f"tokens/{made['id']}")[1].get("outcome") == "saved":
            note(token=made["token"], status=401)
        status, answer = call(gateway, "POST", "setpoints", {"turbines": [0], "power_limit_w": count})
        if status == 200:
            note(revision=answer["results"][0]["revision"])


def check(gateway, notes):
    while call(gateway, "GET", "gateways")[1].get("ledger") != "current":
        time.sleep(0.1)
    tokens = [note for note in notes if "token" in note]
    wrong = sum(call(gateway, "GET", "summary", token=note["token"])[0] != note["status"] for note in tokens)
    saved = max(note.get("revision", 0) for note in notes)
    shown = call(gateway, "GET", "turbines/0")[1]["revision"]
    print(f"{gateway}: {wrong} of {len(tokens)} tokens wrong; revision {shown}, and {saved} was saved")
    return wrong == 0 and shown >= saved


if mode == "write":
    with log.open("a", buffering=1) as file:
        write(lambda **note: print(json.dumps(note), file=file))
notes = [json.loads(line) for line in log.read_text().splitlines()]
sys.exit(not all([check(gateway, notes) for gateway in access["gateways"]]))
