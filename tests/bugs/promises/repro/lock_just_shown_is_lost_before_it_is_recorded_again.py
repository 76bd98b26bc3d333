#!/usr/bin/env python3
"""Both gateways lose their disks, and show a lock from the unit's reports. A second later the hosts and
the plant come back with disks from before the lock. The gateways run on, and have just shown it, so the
turbine must not generate. With --control the gateways show it for eight seconds first."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(1.5)
    old = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    await site.saved(0, "/lock", {"turbines": [0], "reason": "divers"})
    await site.kill("g0", "g1")
    site.write_disks({node: {} for node in site.nodes_on("g0", "g1")})
    site.start("g0", "g1")

    async def both_show_it():
        return all([(await site.row(0, gateway)).get("locks") for gateway in (0, 1)])

    await need(both_show_it, "both gateways to show the lock")
    await asyncio.sleep(8 if IS_CONTROL else 1)
    await site.kill(*site.hosts, PLANT)
    site.write_disks(old)
    site.start(*site.hosts, PLANT)
    await asyncio.sleep(8)
    power_w = await site.mean_power_w(3)
    return power_w > 1000, f"the locked turbine made {power_w / 1000:.0f} kW"


run(main)
