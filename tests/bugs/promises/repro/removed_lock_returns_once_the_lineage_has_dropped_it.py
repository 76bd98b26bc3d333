#!/usr/bin/env python3
"""A lock is removed while one gateway is down. The unit cold-starts three times, and takes a lock each
time. The gateway that saw all that loses its disk, and the other returns. The first lock must stay
removed. With --control there are two cold starts."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await site.saved(0, "/lock", one | {"holder": "olga", "reason": "divers"})
    await asyncio.sleep(1)
    await site.kill("g1")
    await site.saved(0, "/unlock", one | {"holder": "olga", "reason": "done"})
    for _ in range(3 - IS_CONTROL):
        before = (await site.row(0))["generation"]
        await site.kill(*site.hosts)
        site.start(*site.hosts)

        async def is_back():
            row = await site.row(0)
            return row.get("whole_replicas") == 3 and row.get("generation", before) != before

        await need(is_back, "a cold start", 8)
        await site.saved(0, "/lock", one | {"holder": "otto", "reason": "oil"})
        await site.saved(0, "/unlock", one | {"holder": "otto", "reason": "done"})
    await site.kill("g0")
    site.write_disks({("gateway", 0): {}})
    site.start(*site.gateways)
    await asyncio.sleep(8)
    await need(lambda: site.row(0, 1), "the gateways to return", 3)
    locks = (await site.row(0, 1)).get("locks")
    return bool(locks), f"after saved unlocks its locks are {locks}"


run(main)
