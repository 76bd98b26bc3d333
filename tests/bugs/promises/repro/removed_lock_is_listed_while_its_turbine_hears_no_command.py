#!/usr/bin/env python3
"""A locked turbine's samples reach its unit, but no command reaches the turbine. The holder unlocks, which is saved.
The lock must no longer be listed. With --control nothing is cut."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await site.saved(0, "/lock", one | {"reason": "divers"})
    await asyncio.sleep(1)
    with site.cut(site.udp(site.gateways if IS_CONTROL else site.hosts, [PLANT])):
        await site.saved(0, "/unlock", one)
        await asyncio.sleep(1.5)
        row = await site.row(0)
    return bool(row.get("locks")), f"after a saved unlock, with {row['whole_replicas']} replicas deciding, it lists {row.get('locks')}"


run(main)
