#!/usr/bin/env python3
"""The bridge's gateway hangs. An OPC UA client calls LiftExportLimit, which waits in the bridge. An operator
then sets a lower limit at the other gateway. The newest order must win. With --control no
gateway hangs. With --bridge it is the bridge that is paused, for 1.5 s."""
import asyncio
import signal
import sys

from bridge import bridges_gateway, start_bridge
from lab import IS_CONTROL, CannotSetUp, Site, now, run, send


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    ask, server = await start_bridge(site)
    await site.saved(0, "/export-limit", {"limit_w": 800_000})
    first = bridges_gateway(site)
    if not IS_CONTROL:
        await site.freeze([server.pid] if "--bridge" in sys.argv else site.pids(("gateway", first)))
        asyncio.get_running_loop().call_later(1.5, send, [server.pid], signal.SIGCONT)
    began = now()
    lifting = asyncio.create_task(ask("call", "Farm", "LiftExportLimit"))
    await asyncio.sleep(0.4)
    newer = await site.call(1 - first, "/export-limit", {"limit_w": 100_000})
    answer = await lifting
    lifted = now()
    await asyncio.sleep(2)
    shown = await site.get(1 - first, "/export-limit")
    if newer["status"] not in (200, 409):
        raise CannotSetUp(f"the newer order got {newer['status']}")
    return shown["limit_w"] != 100_000, (
        f"the lift was called at 0 s and got {answer} at {lifted - began:.2f} s; the limit of 100 kW was sent at {newer['sent'] - began:.2f} s "
        f"and got {newer['status']} {newer['answer'].get('detail', '')} at {newer['got'] - began:.2f} s; the limit is now {shown['limit_w']}, by {shown.get('by')}")


run(main)
