#!/usr/bin/env python3
"""A site is upgraded, its format is raised, and a turbine is locked. The hosts and the plant then come
back with disks from before the upgrade, and the gateways are late. The turbine must not generate.
With --control the disks are from after the raise."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site = Site(folder, turbines=1, hosts=3)
    site.start(TIDAL_ACT_AS_OLDER_BUILD="1")
    await need(site.is_whole, "the site to start", 40)
    await asyncio.sleep(1.5)
    nodes = site.nodes_on(*site.hosts, PLANT)
    disks = await site.copy_disks(*nodes)
    for machine in site.address:
        await site.kill(machine)
        site.start(machine)
        await asyncio.sleep(0.5)
        await need(site.is_whole, f"{machine} to rejoin")
    site.tidal("raise-format", "--dir", site.site)
    await site.call(0, "/restart", {"turbines": [0]})
    await asyncio.sleep(1.5)
    if IS_CONTROL:
        disks = await site.copy_disks(*nodes)
    await site.saved(0, "/lock", {"turbines": [0], "reason": "divers"})
    await site.kill()
    site.write_disks(disks)
    site.start(*site.hosts, PLANT)
    await asyncio.sleep(8)
    power_w = await site.mean_power_w(3)
    return power_w > 1000, f"the locked turbine made {power_w / 1000:.0f} kW"


run(main)
