#!/usr/bin/env python3
"""Gateway 0 hangs for three seconds, just after it has begun to send an order for all turbines. Meanwhile a newer limit is
saved at all of them through gateway 1. When gateway 0 wakes, the newer limit must stay. The moment of the hang is drawn, so
there are several rounds. With --control the gateway hangs before it reads the order."""
import asyncio
import random
import signal
import time

from lab import IS_CONTROL, Site, results, run, send


async def main(folder):
    site = await Site(folder, turbines=48, hosts=3).up()
    gateway = site.pids(("gateway", 0))
    for number in range(1, 6 if IS_CONTROL else 41):
        if IS_CONTROL:
            await site.freeze(gateway)
        old = asyncio.create_task(site.call(0, "/setpoints", {"turbines": "all", "power_limit_w": 500_000}))
        while not site.calls[-1]["wrote"] or site.calls[-1]["path"] != "/setpoints":
            await asyncio.sleep(0)
        time.sleep(random.uniform(0.0003, 0.003))
        send(gateway, signal.SIGSTOP)
        await asyncio.sleep(2)
        newer = await site.call(1, "/setpoints", {"turbines": "all", "power_limit_w": 100_000})
        await asyncio.sleep(1)
        send(gateway, signal.SIGCONT)
        old = await old
        await asyncio.sleep(0.8)
        undone = [row["turbine"] for row in await site.rows(1) if row.get("power_limit_w") == 500_000]
        if undone and newer["status"] == 200:
            late = results(old)[undone[0]]
            return True, (f"in round {number}, 100 kW was saved at all turbines from cycle {newer['answer']['start_cycle']}, and then the order that was "
                          f"sent {newer['sent'] - old['sent']:.1f} s before it put {len(undone)} of them back to 500 kW; it was for cycle {old['answer'].get('start_cycle')}, and gives {late}")
    return False, f"in {number} rounds the newer limit stayed"


run(main)
