#!/usr/bin/env python3
"""The link from the OPC UA bridge to its gateway fails just before a client calls Lock. The bridge repeats the lock at the other
gateway, and answers Good. The client unlocks the turbine and starts it, both Good. Then the link heals, about 5 s after it failed.
A lock that was removed must stay removed. With --control the link fails just after the lock's answer."""
import asyncio

from bridge import bridges_gateway, start_bridge
from lab import IS_CONTROL, CannotSetUp, Site, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    ask, _ = await start_bridge(site)
    for number in (1, 2, 3):
        first = bridges_gateway(site)
        answers = [await ask("call", "Turbine/0", "Lock", "divers")] if IS_CONTROL else []
        with site.cut(f"ip daddr {site.address[f'g{first}']} tcp dport 8080"):
            answers = answers or [await ask("call", "Turbine/0", "Lock", "divers")]
            await asyncio.sleep(1)
            answers.append(await ask("call", "Turbine/0", "Unlock"))
            await asyncio.sleep(0.3)
            answers.append(await ask("write", "Turbine/0/Run", True))
        if answers != ["Good"] * 3:
            raise CannotSetUp(f"Lock, Unlock and Run got {answers}")
        await asyncio.sleep(5)
        locks, after = (await site.get(1 - first, "/locks"))["locks"], await site.row(0, 1 - first)
        if locks or not after["run"]:
            return True, f"in round {number}, Lock, Unlock and Run got {answers}; once the link healed, run is {after['run']} and the locks are {locks}"
    return False, f"in {number} rounds the lock stayed removed"


run(main)
