#!/usr/bin/env python3
"""A power cut takes the gateways' unsynced writes, and the plant comes back with an older disk, so that its meters go back. The energy that the
gateways had shown must stay, but for the last seconds. With --control the plant keeps its disk."""
import asyncio

from lab import IS_CONTROL, PLANT_NODE, CannotSetUp, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=4, hosts=3, preload=True).up()

    async def energy():
        return [sum(row["energy_kwh"] or 0 for row in (await site.get(g, "/report"))["turbines"]) for g in (0, 1)]

    await asyncio.sleep(3)
    old = await site.copy_disks(PLANT_NODE)
    await asyncio.sleep(24)
    if min(before := await energy()) < 4:
        raise CannotSetUp(f"only {before} kWh")
    await site.kill()
    site.lose_unsynced_writes(site.gateways)
    site.write_disks({} if IS_CONTROL else old)
    site.start()
    await need(site.is_whole, "the site to recover", 30)
    await asyncio.sleep(3)
    after = await energy()
    return max(after) < min(before) - 1.5, f"the gateways showed {before} kWh before the power cut, and {after} after it"


run(main)
