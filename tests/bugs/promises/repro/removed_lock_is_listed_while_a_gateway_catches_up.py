#!/usr/bin/env python3
"""A turbine is locked, and unlocked after many other entries of the ledger. Its unit cold-starts from its own disks.
A gateway then starts with an empty disk, and must never list the lock.
With --control the gateway keeps its disk."""
import asyncio

from lab import IS_CONTROL, Site, need, now, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await site.saved(1, "/lock", one | {"reason": "divers"})
    for batch in range(200):
        await asyncio.gather(*(site.call(1, "/setpoints", one | {"power_limit_w": 300_000}, key=f"key-{batch}-{each}") for each in range(8)))
    await site.saved(0, "/unlock", one)
    await site.kill(*site.hosts)
    site.start(*site.hosts)
    await asyncio.sleep(1)
    await need(site.is_whole, "the cold start")
    listed = []
    for _ in range(3):
        await site.kill("g0")
        if not IS_CONTROL:
            site.write_disks({node: {} for node in site.nodes_on("g0")})
        with site.cut(site.link(*site.gateways)):  # so that it hears the unit before the other gateway
            site.start("g0")
            await asyncio.sleep(1)
        end = now() + 3
        while now() < end:
            row = await site.row(0)
            if row.get("whole_replicas") and row.get("locks"):
                listed.append(row["locks"])
            await asyncio.sleep(0.001)
    return bool(listed), f"after a saved unlock, {len(listed)} readings list a lock: {listed[:1]}"


run(main)
