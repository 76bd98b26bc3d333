#!/usr/bin/env python3
"""The site has been upgraded, but its format has not been raised.
Gateway 0 hangs for a second and a half, just after it has read a stop that has an idempotency key and also sets a limit. Meanwhile a
newer limit is saved through gateway 1. When gateway 0 wakes, only the stop may apply. The moment of the hang is drawn, so there are
several rounds. With --control the order has no key."""
import asyncio
import random
import signal
import time

from lab import IS_CONTROL, Site, need, results, run, send


async def main(folder):
    site = Site(folder, turbines=32, hosts=3)
    site.start(TIDAL_ACT_AS_OLDER_BUILD="1")
    await need(site.is_whole, "the site to start", 40)
    await asyncio.sleep(1.5)
    await site.kill()
    await site.up()
    gateway = site.pids(("gateway", 0))
    for number in range(1, 13):
        order = {"turbines": "all", "run": False, "power_limit_w": 500_000}
        old = asyncio.create_task(site.call(0, "/setpoints", order, key=None if IS_CONTROL else f"key-{number}"))
        await asyncio.sleep(0)
        while not site.calls[-1]["wrote"]:
            await asyncio.sleep(0)
        time.sleep(random.uniform(0.001, 0.003))
        send(gateway, signal.SIGSTOP)
        await asyncio.sleep(1.2)
        newer = await site.call(1, "/setpoints", {"turbines": "all", "power_limit_w": 100_000})
        await asyncio.sleep(0.1)
        send(gateway, signal.SIGCONT)
        old = await old
        await asyncio.sleep(0.8)
        undone = [row["turbine"] for row in await site.rows(1) if row.get("power_limit_w") == 500_000]
        if undone and newer["status"] == 200:
            return True, (f"in round {number}, 100 kW was saved at all turbines from cycle {newer['answer']['start_cycle']}, and then the order that was "
                          f"sent {newer['sent'] - old['sent']:.1f} s before it put {len(undone)} of them back to 500 kW; it gives {results(old)[undone[0]]}")
    return False, f"in {number} rounds the newer limit stayed"


run(main)
