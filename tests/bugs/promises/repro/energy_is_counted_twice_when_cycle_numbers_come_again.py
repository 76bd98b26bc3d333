#!/usr/bin/env python3
"""After one power cut the farm runs past the end of a ten-minute period. After a second, the plant and the hosts have disks from before the first,
so the same cycle numbers come again. Both gateways keep their disks, and must count no energy twice.
With --control the older disks are from after the first power cut, so the meters go back but the cycles do not."""
import asyncio
import time

from lab import IS_CONTROL, PLANT, Site, need, now, run


async def main(folder):
    site = Site(folder, turbines=4, hosts=3, preload=True)
    period_end = now() + 32
    for machine in site.machines.values():  # only so that no ten minutes must pass
        machine.set("wall", (-time.time() - 32) % 600)
    await site.up()
    nodes = site.nodes_on(PLANT, *site.hosts)

    def metered_kwh():
        return sum(site.meters()[1]) / 3.6e6

    async def power_cut(disks):
        """What the meters lose by it."""
        await site.kill()
        before = metered_kwh()
        site.write_disks(disks)
        lost = before - metered_kwh()
        site.start()
        await need(site.is_whole, "the site to recover", 30)
        await site.call(0, "/restart", {"turbines": "all"})
        return lost

    await asyncio.sleep(1)
    old = await site.copy_disks(*nodes)
    await power_cut({})
    if IS_CONTROL:
        old = await site.copy_disks(*nodes)
    await asyncio.sleep(period_end + 6 - now())
    lost_kwh = await power_cut(old)
    await asyncio.sleep(period_end + 35 - now())
    shown = [round(sum(row["energy_kwh"] for row in (await site.get(g, "/report"))["turbines"]), 2) for g in (0, 1)]
    await site.kill()
    made_kwh = lost_kwh + metered_kwh()
    return max(shown) > made_kwh + 1, f"the meters counted {made_kwh:.2f} kWh, and the gateways show {shown}"


run(main)
