#!/usr/bin/env python3
"""After a power cut the hosts and the plant have disks from before a lock, and the gateways' own disks are slow. Whenever the status shows
that turbine's setpoints, it must list the lock or say that its locks are unknown. With --control no disk is slow."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, now, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3, preload=True).up()
    await asyncio.sleep(1)
    old = await site.copy_disks(*site.nodes_on(PLANT, *site.hosts))
    await site.saved(0, "/lock", {"turbines": [0], "holder": "ann", "reason": "divers"})
    await asyncio.sleep(1)
    await site.kill()
    site.write_disks(old)
    lacking = []
    with site.skewed("sync", 0 if IS_CONTROL else 3, "g0", "g1"):
        site.start()
        end = now() + 20
        while now() < end:
            row = await site.row(0, 0)
            if "revision" in row and not row.get("locks") and not row.get("locks_unknown"):
                lacking.append((now(), row["state"], await site.get(0, "/locks")))
            await asyncio.sleep(0.1)
    span_s = lacking and lacking[-1][0] - lacking[0][0] or 0
    return bool(lacking), f"the status lacked the lock for {span_s:.1f} s: {lacking[-1:]}"


run(main)
