#!/usr/bin/env python3
"""All three hosts fail, and a stop latches. One comes back with a new disk and sees the stop, which the status shows. The plant then
restarts without its disk, and the other hosts return. The stop must still hold. With --control that host keeps its disk."""
import asyncio

from lab import IS_CONTROL, PLANT, PLANT_NODE, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()

    async def latched():
        return (await site.row(0)).get("stop")

    await asyncio.sleep(1)
    await site.kill(*site.hosts)
    if not IS_CONTROL:
        site.write_disks({node: {} for node in site.nodes_on("h0")})
    await asyncio.sleep(1)
    site.start("h0")
    stop = await need(latched, "the stop")
    await asyncio.sleep(2)
    await site.kill(PLANT)
    site.write_disks({PLANT_NODE: {}})
    site.start(PLANT)
    await asyncio.sleep(3)
    site.start("h1", "h2")
    await need(site.is_whole, "the cold start")
    await asyncio.sleep(10)
    row = await site.row(0)
    return "stop" not in row, f"the stop was {stop}; with no restart the turbine is {row['state']} at {row['power_w']} W, with the stop {row.get('stop')}"


run(main)
