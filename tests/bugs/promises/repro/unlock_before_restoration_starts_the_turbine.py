#!/usr/bin/env python3
"""A running turbine is locked, which stops it. After a power cut the unit and the turbine have older disks, and one gateway
is late, so the turbine awaits its locks. The holder unlocks, and the late gateway returns. Nobody has ordered the turbine
to run since the lock, and an unlock starts nothing. With --control the holder unlocks once that gateway is back."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await site.saved(0, "/setpoints", one | {"power_limit_w": 300_000})
    await asyncio.sleep(1)
    old = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    await site.saved(0, "/lock", one | {"reason": "divers"})
    await asyncio.sleep(1)
    await site.kill()
    site.write_disks(old)
    site.start(*site.hosts, PLANT, "g0")

    async def is_held():
        row = await site.row(0)
        return row.get("awaits_locks") and row.get("locks") and row.get("whole_replicas") == 3

    await need(is_held, "the turbine to await its locks")
    await asyncio.sleep(1)
    if IS_CONTROL:
        site.start("g1")
        await need(site.is_whole, "the late gateway")
    await site.saved(0, "/unlock", one)
    if not IS_CONTROL:
        site.start("g1")
        await need(site.is_whole, "the late gateway")
    await asyncio.sleep(8)
    row = await site.row(0)
    return row["run"], f"after the unlock alone, run is {row['run']} and the turbine is {row['state']} at {row['power_w']} W"


run(main)
