#!/usr/bin/env python3
"""Only one of two gateways has been upgraded. A program with a token that the site token made sends a limit under an
idempotency key, an operator saves another, and the program repeats its call at the other gateway. That is done both ways round,
and no repeat may apply. OLD_TIDAL names the previous release's program. With --control each repeat goes to the same gateway."""
import asyncio
import os
from pathlib import Path

import lab
from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, outcome, run

LIMIT = {"turbines": [0], "power_limit_w": 400_000}


async def main(folder):
    if "OLD_TIDAL" not in os.environ:
        raise CannotSetUp("needs OLD_TIDAL")
    lab.TIDAL = Path(os.environ["OLD_TIDAL"])
    site = await Site(folder, turbines=1, hosts=3).up()
    token = (await site.call(0, "/tokens", {"name": "scada", "role": "operator"}))["answer"]["token"]
    await site.terminate("g1")
    site.program = TIDAL
    site.start("g1")
    await need(site.is_whole, "the upgraded gateway")
    await asyncio.sleep(2)
    seen = []
    for gateway in (0, 1):
        if outcome(await site.call(gateway, "/setpoints", LIMIT, token=token, key=f"key-{gateway}")) != "saved":
            raise CannotSetUp("a first attempt was not saved")
        await site.saved(0, "/setpoints", LIMIT | {"power_limit_w": 100_000})
        repeat = await site.call(gateway if IS_CONTROL else 1 - gateway, "/setpoints", LIMIT, token=token, key=f"key-{gateway}")
        await asyncio.sleep(0.5)
        seen.append((repeat["status"], (await site.row(0))["power_limit_w"]))
    return any(limit_w != 100_000 for _, limit_w in seen), f"(status, limit) after a repeat at the newer and at the older gateway: {seen}"


run(main)
