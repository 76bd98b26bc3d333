#!/usr/bin/env python3
"""A site's only gateway, whose disk takes 100 ms for a sync, is told to stop and is started again, eight times, while operators give
orders. Nothing dies. Every order that was answered `saved` must be in the audit trail as saved. With --control the operators pause
for half a second before each stop."""
import asyncio
import collections
import itertools

from lab import IS_CONTROL, Site, need, outcome, run


async def main(folder):
    site = await Site(folder, turbines=4, hosts=3, gateways=1, preload=True).up()
    limits, saved, stopping = itertools.count(250_001), [], asyncio.Event()

    async def operate(turbine):
        while not stopping.is_set():
            limit = next(limits)
            call = await site.call(0, "/setpoints", {"turbines": [turbine], "power_limit_w": limit})
            saved.extend([limit] * (outcome(call) == "saved"))
            await asyncio.sleep(0.02)

    for _ in range(8):
        stopping.clear()
        operators = asyncio.gather(*map(operate, range(4)))
        with site.skewed("sync", 0.1, "g0"):
            await asyncio.sleep(1)
            stopping.set()
            await asyncio.sleep(0.5 * IS_CONTROL)
            await site.terminate("g0")
        await operators
        site.start("g0")
        await need(site.is_whole, "the gateway")
    trail, page = {}, {"next": None}
    while "next" in page:
        page = await site.get(0, "/audit?action=setpoints&limit=1000" + (f"&before={page['next']}" if page["next"] else ""))
        trail |= {one["after"]["power_limit_w"]: one["outcome"] for one in page["entries"]}
    counts = collections.Counter(trail.get(limit, "no entry") for limit in saved)
    return counts["saved"] < len(saved), f"of {len(saved)} saved orders, the trail has {dict(counts)}"


run(main)
