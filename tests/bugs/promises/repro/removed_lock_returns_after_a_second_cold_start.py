#!/usr/bin/env python3
"""A lock is taken while one gateway is down. After a power cut only that gateway comes back, and the
holder unlocks through it. The power is cut again, and both gateways return. No disk is lost, so the
lock must stay removed. With --control the other gateway returns with no second power cut."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await site.kill("g1")
    await site.call(0, "/lock", one | {"reason": "divers"})
    await asyncio.sleep(1)
    await site.kill()
    site.start(*site.hosts, PLANT, "g1")

    async def is_locked():
        row = await site.row(0, 1)
        return row.get("whole_replicas") == 3 and row.get("locks")

    await need(is_locked, "the unit to show its lock")
    await site.call(1, "/confirm-locks", one | {"reason": "checked", "if_generation": (await site.row(0, 1))["generation"]})
    await asyncio.sleep(0.5)
    await site.saved(1, "/unlock", one | {"reason": "done"})
    await asyncio.sleep(1)
    if IS_CONTROL:
        site.start("g0")
    else:
        await site.kill()
        site.start()
    await need(site.is_whole, "the site to return", 40)
    await asyncio.sleep(7)
    locks = (await site.row(0)).get("locks")
    return bool(locks), f"after a saved unlock its locks are {locks}"


run(main)
