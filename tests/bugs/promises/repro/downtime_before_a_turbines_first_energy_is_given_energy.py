#!/usr/bin/env python3
"""A new turbine is kept stopped, so its meter reads zero. One gateway is down for 20 s of that. The turbine then runs for 30 s. Once
the ten minutes have ended, both gateways must report what the meter counted. With --control no gateway is down. The gateways' wall
clocks are set, from the start and for good, so that the ten minutes end after 80 s."""
import asyncio
import time

from lab import IS_CONTROL, CannotSetUp, Site, need, now, run


async def main(folder):
    site = Site(folder, turbines=2, hosts=3, preload=True)
    ahead, ends = (520 - time.time()) % 600, now() + 80
    for name in site.gateways:
        site.machines[name].set("wall", ahead)
    await site.up()
    await site.saved(0, "/setpoints", {"turbines": [0], "run": False})
    if not IS_CONTROL:
        await site.terminate("g1")
    await asyncio.sleep(20)
    if not IS_CONTROL:
        site.start("g1")
    await need(site.is_whole, "the gateway")
    await asyncio.sleep(2)
    if site.meters()[1][0]:
        raise CannotSetUp("the turbine has already made energy")
    await site.saved(0, "/setpoints", {"turbines": [0], "run": True})
    await asyncio.sleep(35)
    await site.saved(0, "/setpoints", {"turbines": "all", "run": False})
    await asyncio.sleep(ends + 25 - now())
    metered = site.meters()[1][0] / 3.6e6
    reported = [(await site.get(gateway, "/report?turbine=0"))["energy_kwh"] for gateway in (0, 1)]
    return any(abs(one - metered) > 0.01 * metered for one in reported), f"the meter counted {metered:.3f} kWh, and the gateways report {reported}"


run(main)
