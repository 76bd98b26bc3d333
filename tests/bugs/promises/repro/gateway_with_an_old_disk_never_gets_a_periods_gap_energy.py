#!/usr/bin/env python3
"""Both gateways are down while a ten-minute period ends. After a power cut, one of them and the plant come back with older disks.
Half a minute later both gateways must give that period the same energy. With --control every disk is kept, and with
--plant-kept the plant's."""
import asyncio
import sys
import time

from lab import IS_CONTROL, PLANT_NODE, Site, need, run


async def main(folder):
    site = Site(folder, turbines=4, hosts=3, preload=True)
    with site.skewed("wall", (-time.time() - 30) % 600, *site.gateways):
        began = time.time()
        await site.up()
        await asyncio.sleep(12)
        old = await site.copy_disks(("gateway", 0), *[PLANT_NODE] * ("--plant-kept" not in sys.argv))
        await asyncio.sleep(began + 20 - time.time())
        await site.kill(*site.gateways)
        await asyncio.sleep(began + 33 - time.time())
        site.start(*site.gateways)
        await asyncio.sleep(4)
        await site.kill()
        site.write_disks({} if IS_CONTROL else old)
        await site.up()
        await asyncio.sleep(30)
        steps = [[step for step in (await site.get(gateway, "/report"))["steps"] if step["energy_kwh"] is not None][0] for gateway in (0, 1)]
    kwh = [step["energy_kwh"] for step in steps]
    return abs(kwh[0] - kwh[1]) > 0.01 * max(kwh) + 0.08, f"the period has {kwh} kWh, and the coverage {[step['coverage'] for step in steps]}"


run(main)
