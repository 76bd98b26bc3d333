#!/usr/bin/env python3
"""Both gateways' disks take 0.4 s to sync. A stop and a limit are saved, and 0.25 s after the answers the power is cut.
C5 lets only the last 20 ms be lost. With --control the disks are not slow."""
import asyncio

from lab import IS_CONTROL, Site, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3, preload=True).up()
    await asyncio.sleep(1)
    with site.skewed("sync", 0 if IS_CONTROL else 0.4, *site.gateways):
        await asyncio.gather(site.saved(0, "/setpoints", {"turbines": [0], "run": False}),
                             site.saved(0, "/setpoints", {"turbines": [1], "power_limit_w": 123_456}))
        await asyncio.sleep(0.25)
        await site.kill()
    site.lose_unsynced_writes(site.address)
    await site.up()
    rows = await site.rows()
    entries = [(one["turbines"], one["outcome"]) for one in (await site.get(0, "/audit"))["entries"] if one["action"] == "setpoints"]
    return sorted(entries) != [([0], "saved"), ([1], "saved")], f"run is {rows[0]['run']}, the limit {rows[1]['power_limit_w']} W, and the trail has {entries}"


run(main)
