#!/usr/bin/env python3
"""O2. A keyed change is saved at each of 12 turbines. The site loses power, and both gateways and one host their disks. Another host boots
late, while clients keep trying other keyed changes, and the new disk's replicas are heard first.
Later someone sets another value, and the first changes are repeated. None may apply
again. With --control nobody sends a key until the site is whole."""
import asyncio
import itertools

from lab import GATEWAYS, IS_CONTROL, PLANT, Site, CannotSetUp, need, outcome, run

TURBINES = range(12)


async def main(folder):
    site, numbers = await Site(folder, turbines=len(TURBINES), hosts=3).up(), itertools.count()

    async def order(gateway, turbine):
        return outcome(await site.call(gateway, "/setpoints", {"turbines": [turbine], "power_limit_w": 450_000}, key=f"raise-{turbine}"))

    async def keep_trying(turbine):
        while not IS_CONTROL:
            await site.call(0, "/setpoints", {"turbines": [turbine], "power_limit_w": 300_000}, key=f"other-{next(numbers)}")
            await asyncio.sleep(0.01)

    await asyncio.sleep(1)
    if {await order(0, turbine) for turbine in TURBINES} != {"saved"}:
        raise CannotSetUp("a first attempt was not saved")
    await asyncio.sleep(0.3)
    await site.kill()
    site.write_disks({node: {} for node in site.nodes_on(*GATEWAYS, "h1")})
    site.start(*GATEWAYS, PLANT, "h0", "h1")
    await asyncio.sleep(9)
    clients = [asyncio.create_task(keep_trying(turbine)) for turbine in TURBINES]
    await asyncio.sleep(0.5)
    with site.cut(site.udp(["h0", "h2"], GATEWAYS)):  # without this, the order in which the reports come decides
        site.start("h2")
        await asyncio.sleep(3)
    await need(site.is_whole, "the site to come back")
    for client in clients:
        client.cancel()
    await asyncio.sleep(1)
    await site.saved(1, "/setpoints", {"turbines": "all", "power_limit_w": 100_000})
    await asyncio.sleep(5)  # until the units have forgotten the requests themselves
    repeats = [await order(1, turbine) for turbine in TURBINES]
    await asyncio.sleep(1)
    twice = [row["turbine"] for row in await site.rows() if row["power_limit_w"] != 100_000]
    return twice, f"{repeats.count('saved')} repeats were saved, and the later 100000 W is gone at the turbines {twice}"


run(main)
