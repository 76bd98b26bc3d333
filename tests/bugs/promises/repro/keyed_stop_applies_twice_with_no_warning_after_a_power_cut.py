#!/usr/bin/env python3
"""O2. A keyed bare stop is saved. The site loses power, and both gateways their disks. An operator starts the turbine, and the first
client repeats its stop. That may apply again, but must then say that it may be the second. With --control the hosts keep their power."""
import asyncio

from lab import GATEWAYS, IS_CONTROL, CannotSetUp, Site, need, outcome, results, run

STOP = {"turbines": [0], "run": False}


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(1)
    first = await site.call(0, "/setpoints", STOP, key="stop-0")
    if outcome(first) != "saved":
        raise CannotSetUp(f"the first attempt is {results(first)}")
    down = GATEWAYS if IS_CONTROL else list(site.address)
    await site.kill(*down)
    site.write_disks({("gateway", 0): {}, ("gateway", 1): {}})
    site.start(*down)
    await need(site.is_whole, "the site to come back")
    await asyncio.sleep(1)
    await site.saved(1, "/setpoints", {"turbines": [0], "run": True})
    await asyncio.sleep(5)  # until the unit has forgotten the request itself
    repeat = results(await site.call(1, "/setpoints", STOP, key="stop-0"))[0]
    await asyncio.sleep(1)
    runs = (await site.row(0))["run"]
    return not runs and "second" not in repeat.get("detail", ""), f"the stop was revision {results(first)[0]['revision']}; its repeat got {repeat}, and run is {runs}"


run(main)
