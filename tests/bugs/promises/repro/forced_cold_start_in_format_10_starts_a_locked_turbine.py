#!/usr/bin/env python3
"""A site in format 10 has a lock that only one gateway recorded. It comes back with older disks, and without
that gateway and one host. An engineer forces the cold start, whose only stated reason is the missing replica.
The turbine must not generate. With --control that gateway is back."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up(TIDAL_ACT_AS_OLDER_BUILD="1")
    await asyncio.sleep(1.5)
    disks = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    for machine in site.address:
        await site.kill(machine)
        site.start(machine)
        await asyncio.sleep(0.5)
        await need(site.is_whole, f"{machine} to rejoin")
    await site.kill("g0")
    await site.saved(1, "/lock", {"turbines": [0], "reason": "divers"})
    await site.kill()
    site.write_disks(disks)
    site.start(*site.hosts[:2], PLANT, *site.gateways[: 1 + IS_CONTROL])
    await asyncio.sleep(7)

    async def lacks_a_replica():
        hold = (await site.row(0)).get("hold", {})
        return hold.get("reason") == "replica_missing" and hold

    hold = await need(lacks_a_replica, "the block")
    await site.call(0, "/turbines/0/reform", {"formation": hold["formation"], "revision": hold["revision"]})
    await asyncio.sleep(8)
    power_w = await site.mean_power_w(2)
    return power_w > 1000, f"the locked turbine made {power_w / 1000:.0f} kW"


run(main)
