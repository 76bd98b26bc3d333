#!/usr/bin/env python3
"""Under an export limit one turbine gives it all, as the others are derated. The gateways are cut from that turbine's three hosts, and the others
are let go. The 10 s mean must stay within 0.5% of the limit. With --control nothing is cut. With --acting only the acting gateway is cut."""
import asyncio
import sys

from lab import IS_CONTROL, Site, now, run

LIMIT_W = 450_000


async def main(folder):
    site = await Site(folder, turbines=6, hosts=6).up()
    hosts = [site.machine_of((0, seat)) for seat in range(3)]
    others = [turbine for turbine in range(6) if any(site.machine_of((turbine, seat)) not in hosts for seat in range(3))]
    await site.saved(0, "/setpoints", {"turbines": [1, 2, 3, 4, 5], "power_limit_w": 0})
    await site.call(0, "/export-limit", {"limit_w": LIMIT_W, "ramp_w_s": 10**9})
    await asyncio.sleep(31)
    gateways = [f"g{(await site.get(0, '/export-limit'))['gateway']}"] if "--acting" in sys.argv else site.gateways
    await site.saved(0, "/setpoints", {"turbines": others, "power_limit_w": 500_000})
    rules, readings = [] if IS_CONTROL else [site.udp(gateways, hosts), site.udp(hosts, gateways)], {}
    with site.cut(*rules):
        began = now()
        while now() - began < 16:
            if reading := site.meters():
                readings[reading[0]] = sum(reading[1])
            await asyncio.sleep(0.1)
    means = [(readings[end] - readings[start]) / (end - start) for start in readings for end in readings if 9.5 < end - start < 10.5]
    return max(means) > 1.005 * LIMIT_W, f"with turbines {others} let go, the highest 10 s mean was {max(means) / LIMIT_W - 1:+.2%} of the limit"


run(main)
