#!/usr/bin/env python3
"""X4. Under a limit of 0.2 MW the hosts and the plant lose power, and every disk is kept. The hosts boot first, and an
operator raises the limit to 1 MW, and is told that the order stands. Once the plant is back it must come into force.
With --control only the plant loses power, so that the units need no cold start."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, need, run, until


async def main(folder):
    site = await Site(folder, turbines=3, hosts=3).up()
    await site.saved(0, "/export-limit", {"limit_w": 200_000, "ramp_w_s": 10**7})
    hosts = [] if IS_CONTROL else site.hosts
    await site.kill(*hosts, PLANT)
    for host in hosts:
        site.start(host)
    await asyncio.sleep(3)
    order = await site.call(0, "/export-limit", {"limit_w": 1_000_000})
    if order["status"] != 504:
        return False, f"the order got {order['status']}, and so was not said to stand"
    site.start(PLANT)
    await need(site.is_whole, "the turbines to be heard")

    async def is_in_force():
        shown = [await site.get(gateway, "/export-limit") for gateway in (0, 1)]
        return all(one["limit_w"] == 1_000_000 and one["in_force"] for one in shown)

    await asyncio.sleep(20)
    mean_w = await site.mean_power_w(5)
    return not await until(is_in_force, 5), (
        f"told '{order['answer']['detail']}' for 1 MW; the farm then gives {mean_w / 1e6:.2f} MW, "
        f"and the gateways say {[(await site.get(gateway, '/export-limit'))['state'] for gateway in (0, 1)]}")


run(main)
