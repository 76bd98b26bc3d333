#!/usr/bin/env python3
"""A turbine is locked. While one gateway is down, its unit starts from old disks, the lock is restored, and
its holder unlocks. That gateway returns, cut off from the other. The lock must stay removed.
With --control the gateways can reach each other."""
import asyncio
import contextlib

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    old = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    await site.saved(0, "/lock", one | {"reason": "divers"})
    await asyncio.sleep(1)
    await site.kill("g1", *site.hosts, PLANT)
    site.write_disks(old)
    site.start(*site.hosts, PLANT)

    async def is_waiting():
        return (await site.row(0))["state"] == "awaiting_locks"

    await need(is_waiting, "the cold start")
    site.tidal("confirm-locks", "--all", "--reason", "checked", "--dir", site.site)
    await site.saved(0, "/unlock", one)
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.link(*site.gateways)):
        site.start("g1")
        await asyncio.sleep(9)
        locks = (await site.row(0)).get("locks")
    return bool(locks), f"after a saved unlock its locks are {locks}"


run(main)
