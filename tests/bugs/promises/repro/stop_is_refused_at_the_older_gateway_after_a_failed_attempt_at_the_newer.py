#!/usr/bin/env python3
"""Only gateway 0 has been upgraded, and it is cut off from the hosts. A program with a token that the site token made sends it a keyed
stop that sets nothing else. With no answer after 80 ms, it sends the same to gateway 1. The turbine must stop. With --control
neither gateway is upgraded. OLD_TIDAL names the previous release's program."""
import asyncio
import os
from pathlib import Path

import lab
from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, outcome, run

STOP = {"turbines": [0], "run": False}


async def main(folder):
    if "OLD_TIDAL" not in os.environ:
        raise CannotSetUp("needs OLD_TIDAL")
    lab.TIDAL = Path(os.environ["OLD_TIDAL"])
    site = await Site(folder, turbines=1, hosts=3).up()
    token = (await site.call(0, "/tokens", {"name": "scada", "role": "operator"}))["answer"]["token"]
    if not IS_CONTROL:
        await site.terminate("g0")
        site.program = TIDAL
        site.start("g0")
        await need(site.is_whole, "the upgraded gateway")
    await asyncio.sleep(2)
    with site.cut(site.udp(["g0"], site.hosts)):
        first = asyncio.create_task(site.call(0, "/setpoints", STOP, token=token, key="stop-0"))
        await asyncio.sleep(0.08)
        repeat = await site.call(1, "/setpoints", STOP, token=token, key="stop-0")
        await first
        await asyncio.sleep(1)
        row = await site.row(0, 1)
    return row["run"], f"the first attempt is {outcome(first.result())}, the repeat got {repeat['status']} {repeat['answer'].get('detail', outcome(repeat))!r}, and run is {row['run']}"


run(main)
