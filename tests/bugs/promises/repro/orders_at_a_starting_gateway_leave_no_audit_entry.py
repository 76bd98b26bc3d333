#!/usr/bin/env python3
"""A gateway starts on a disk whose syncs take 0.4 s, saves a limit and a stop, and is killed half a second later.
The other gateway is healthy throughout, so the audit trail must have both orders.
With --control the disk becomes as slow only once the gateway has started."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3, preload=True).up()

    async def hears_the_units():
        return "revision" in await site.row(0, 1) and "revision" in await site.row(1, 1)

    await site.kill("g1")
    if IS_CONTROL:
        site.start("g1")
        await need(site.is_whole, "the gateway")
    with site.skewed("sync", 0.4, "g1"):
        if not IS_CONTROL:
            site.start("g1")
        await need(hears_the_units, "the gateway")
        await site.saved(1, "/setpoints", {"turbines": [0], "power_limit_w": 123_456})
        await site.saved(1, "/setpoints", {"turbines": [1], "run": False})
        await asyncio.sleep(0.5)
        await site.kill("g1")
    site.start("g1")
    await need(site.is_whole, "the gateway")
    await asyncio.sleep(1)
    trails = [[one["action"] for one in (await site.get(gateway, "/audit"))["entries"]] for gateway in (0, 1)]
    rows = await site.rows()
    return any(trail.count("setpoints") < 2 for trail in trails), f"limit {rows[0]['power_limit_w']} W, run {rows[1]['run']}; the trails have {trails}"


run(main)
