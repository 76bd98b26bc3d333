#!/usr/bin/env python3
"""After a power cut of the site, gateway 1 starts later than the rest, with its wall clock a minute behind. Meanwhile a turbine has latched a safe
stop. That gateway must date the stop right by its own clock. With --control its clock is right."""
import asyncio
import signal
import time

from lab import IS_CONTROL, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, preload=True).up()
    await asyncio.sleep(3)
    await site.kill()
    site.start(*(machine for machine in site.address if machine != "g1"))

    async def is_back():
        return [row["whole_replicas"] for row in await site.rows(0) or []] == [3]

    await need(is_back, "the array", 40)
    await asyncio.sleep(3)
    if (await site.row(0)).get("stop"):
        await site.call(0, "/trust", {})
        await site.call(0, "/confirm-locks", {"turbines": [0], "reason": "test", "if_generation": (await site.row(0))["generation"]})
        await site.saved(0, "/restart", {"turbines": [0]})
        await asyncio.sleep(3)
    await site.freeze(replicas := site.pids((0, 0), (0, 1)))
    stopped_s = time.time()
    await asyncio.sleep(1.5)
    send(replicas, signal.SIGCONT)
    await asyncio.sleep(5)
    skew_s = 0 if IS_CONTROL else -60
    with site.skewed("wall", skew_s, "g1"):
        site.start("g1")
        await asyncio.sleep(5)
        since = (await site.row(0))["stop"]["since"]
        error_s = (await site.get(1, f"/time?cycle={since}"))["utc_ms"] / 1000 - stopped_s
    return min(abs(error_s), abs(error_s - skew_s)) > 2, f"the stop's cycle is dated {error_s:.1f} s after the truth"


run(main)
