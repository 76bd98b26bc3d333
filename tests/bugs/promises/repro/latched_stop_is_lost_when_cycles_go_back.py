#!/usr/bin/env python3
"""A turbine has had a safe stop and a restart. All its hosts then fail, a second stop latches, and two hosts come back, see that stop
and save it. The site then loses power, and the plant its disk. The stop must still hold. With --control there was no earlier stop."""
import asyncio

from lab import IS_CONTROL, PLANT, PLANT_NODE, Site, need, run, until


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()

    async def latched():
        return (await site.row(0)).get("stop")

    async def is_free():
        row = await site.row(0)
        return row.get("condition") == "commanded" and not row.get("awaits_locks") and row

    if not IS_CONTROL:
        await site.kill("h0", "h1")
        await need(latched, "the first stop")
        await asyncio.sleep(1)
        site.start("h0", "h1")
        await need(site.is_whole, "the cold start")
        await site.saved(0, "/restart", {"turbines": [0]})
        await need(is_free, "the restart")
    await asyncio.sleep(25)
    await site.kill(*site.hosts)
    await asyncio.sleep(1)
    site.start("h0", "h1")
    stop = await need(latched, "the second stop")
    await asyncio.sleep(2)
    await site.kill()
    site.write_disks({PLANT_NODE: {}})
    await site.up()
    await until(is_free, 3)
    await asyncio.sleep(10)
    row = await site.row(0)
    return bool(await is_free()), f"the stop was {stop}; with no restart the turbine is {row['state']} at {row['power_w']} W, with the stop {row.get('stop')}"


run(main)
