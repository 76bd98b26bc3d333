#!/usr/bin/env python3
"""An OPC UA client calls Lock, and the bridge's gateway hangs just after it has read that. The bridge repeats it at the other
gateway, and answers Good. The client unlocks the turbine and starts it, both Good. Then the first gateway wakes. A lock that was
removed must stay removed. The hang follows the gateway's first write to its disk. With --control it follows the lock's answer."""
import asyncio
import signal

from bridge import bridges_gateway, start_bridge
from lab import IS_CONTROL, CannotSetUp, Site, need, now, run, send


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    ask, _ = await start_bridge(site)
    repeats = 0
    for number in range(1, 4 if IS_CONTROL else 11):
        first = bridges_gateway(site)
        gateway, files = site.pids(("gateway", first)), list(site.disk(("gateway", first)).glob("a*.db-wal"))
        written = lambda: [file.stat().st_mtime_ns for file in files]
        before, began = written(), now()
        locking = asyncio.create_task(ask("call", "Turbine/0", "Lock", "divers"))
        await asyncio.sleep(0)
        if IS_CONTROL:
            await locking
        while written() == before and now() - began < 1:
            pass
        send(gateway, signal.SIGSTOP)
        answers = [await locking]
        repeats += now() - began > 2
        await asyncio.sleep(1.5)
        answers.append(await ask("call", "Turbine/0", "Unlock"))
        await asyncio.sleep(0.3)
        answers.append(await ask("write", "Turbine/0/Run", True))
        if answers != ["Good"] * 3:
            raise CannotSetUp(f"Lock, Unlock and Run got {answers}")
        send(gateway, signal.SIGCONT)
        await asyncio.sleep(2)
        locks, after = (await site.get(1 - first, "/locks"))["locks"], await site.row(0, 1 - first)
        if locks or not after["run"]:
            return True, f"in round {number}, Lock, Unlock and Run got {answers}; once the gateway woke, run is {after['run']} and the locks are {locks}"
        await need(site.is_whole, "the gateway to catch up")
    return False, f"in {number} rounds the lock stayed removed; the bridge repeated it in {repeats}"


run(main)
