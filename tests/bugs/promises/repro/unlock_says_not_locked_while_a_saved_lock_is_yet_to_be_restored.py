#!/usr/bin/env python3
"""L1. A lock is saved. The site loses power, and the hosts and the plant come back on disks from before it. The gateways' disks are
intact, and their syncs take 0.3 s. While the turbine awaits its locks, an unlock must not say that it is not locked, for the lock is
restored a moment later. With --control the hosts and the plant keep their disks."""
import asyncio

from lab import GATEWAYS, IS_CONTROL, PLANT, Site, need, outcome, run

LOCK = {"turbines": [0], "holder": "cyd", "reason": "divers"}


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, preload=True).up()

    async def awaits_locks():
        row = await site.row(0, 1)
        return row.get("awaits_locks") and row["whole_replicas"] == 3

    await asyncio.sleep(1)
    old = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    await site.saved(1, "/lock", LOCK)
    await asyncio.sleep(0.3)
    await site.kill()
    site.write_disks({} if IS_CONTROL else old)
    with site.skewed("sync", 0.3, *GATEWAYS):
        site.start()
        await need(awaits_locks, "the cold start")
        unlock = await site.call(1, "/unlock", LOCK)
    await need(site.is_whole, "the site to come back")
    await asyncio.sleep(2)
    holders, said = [lock["holder"] for lock in (await site.row(0)).get("locks", [])], unlock["answer"].get("detail", outcome(unlock))
    return "not locked" in said and holders, f"the unlock got {unlock['status']} {said!r}, and the holders are then {holders}"


run(main)
