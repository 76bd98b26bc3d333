#!/usr/bin/env python3
"""A lock is restored after old disks, and its holder then removes it. Both gateways crash, and their ledgers have lost the unlock.
The unit runs on with the disks that have it, so the lock must stay removed.
With --control the lock was never lost and restored. Belongs in tests/bugs/promises/repro."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await site.saved(0, "/setpoints", one | {"power_limit_w": 300_000})
    await asyncio.sleep(1)
    old = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    await site.saved(1, "/lock", one | {"reason": "divers"})
    await asyncio.sleep(1)
    await site.kill()
    site.write_disks({} if IS_CONTROL else old)
    ledgers = {node: site.read_disk(node) for node in site.nodes_on(*site.gateways)}
    await site.up()
    await asyncio.sleep(1)
    await site.saved(0, "/unlock", one)
    await asyncio.sleep(2)
    await site.kill(*site.gateways)
    site.write_disks(ledgers)
    site.start(*site.gateways)
    await need(site.is_whole, "the gateways")
    await asyncio.sleep(7)
    locks = (await site.row(0)).get("locks")
    return bool(locks), f"after the unlock it has the locks {locks}"


run(main)
