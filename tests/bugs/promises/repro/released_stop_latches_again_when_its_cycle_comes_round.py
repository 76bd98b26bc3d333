#!/usr/bin/env python3
"""Two hosts die and a stop latches, which the third saves. The site loses power, and the plant its disk, so cycles go back. The turbine
is rightly kept stopped, and an operator restarts it. With no further fault it must then run on. With --control the plant keeps its disk."""
import asyncio

from lab import IS_CONTROL, PLANT_NODE, Site, need, run, until


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()

    async def latched():
        return (await site.row(0)).get("stop")

    async def is_free():
        return (await site.row(0)).get("condition") == "commanded"

    await asyncio.sleep(20)
    await site.kill("h0", "h1")
    first = await need(latched, "the stop")
    await asyncio.sleep(2)
    await site.kill()
    if not IS_CONTROL:
        site.write_disks({PLANT_NODE: {}})
    await site.up()
    held = await need(latched, "the stop after the power cut")
    await site.saved(0, "/restart", {"turbines": [0]})
    await need(is_free, "the restart")
    again = await until(latched, 30)
    return again, f"the stop was {first}, and {held} after the power cut; after the restart it is {again}"


run(main)
