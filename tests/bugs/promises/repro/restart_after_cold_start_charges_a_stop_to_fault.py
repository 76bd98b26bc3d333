#!/usr/bin/env python3
"""Soon after a cold start an operator stops a turbine and starts it again, while gateway 1 restarts. The way back to power
must not be charged to `fault`. With --control the cold start is over a minute old."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()

    async def faults():
        return [(await site.get(gateway, "/report"))["turbines"][0]["lost_kwh"]["fault"] for gateway in (0, 1)]

    await asyncio.sleep(65 if IS_CONTROL else 15)
    await site.saved(0, "/setpoints", {"turbines": [0], "run": False})
    await asyncio.sleep(6)
    before = await faults()
    await site.terminate("g1")
    await site.saved(0, "/setpoints", {"turbines": [0], "run": True})
    await asyncio.sleep(0.5)
    site.start("g1")
    await need(site.is_whole, "gateway 1")
    await asyncio.sleep(14)
    charged = [round(b - a, 2) for a, b in zip(before, await faults())]
    return max(charged) > 0.1, f"with no fault, the gateways charge {charged} kWh to `fault`"


run(main)
