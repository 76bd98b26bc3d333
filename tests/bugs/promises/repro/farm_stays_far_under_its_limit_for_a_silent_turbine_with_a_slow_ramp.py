#!/usr/bin/env python3
"""Under an export limit one turbine gives it all, and has the legal `power_ramp_kw_s` of 10. The others are let go, and the gateways are cut from its
three hosts. It sheds to its share within 5 s all the same, so 10 s later the farm must be within 2% of the limit. With --control it has the default ramp."""
import asyncio

from lab import IS_CONTROL, Site, run

LIMIT_W = 450_000


async def main(folder):
    site = await Site(folder, turbines=6, hosts=6).up()
    hosts, others = [site.machine_of((0, seat)) for seat in range(3)], [1, 2, 3, 4, 5]
    await site.saved(0, "/setpoints", {"turbines": others, "power_limit_w": 0})
    await site.call(0, "/export-limit", {"limit_w": LIMIT_W, "ramp_w_s": 10**9})
    await asyncio.sleep(31)
    if not IS_CONTROL:
        await site.saved(0, "/parameters", {"turbines": [0], "parameters": {"power_ramp_kw_s": 10}})
    await site.saved(0, "/setpoints", {"turbines": others, "power_limit_w": 500_000})
    with site.cut(site.udp(site.gateways, hosts), site.udp(hosts, site.gateways)):
        await asyncio.sleep(10)
        mean_w = await site.mean_power_w(10)
    return mean_w < 0.98 * LIMIT_W, f"from 10 s to 20 s after the cut, the mean was {mean_w / LIMIT_W - 1:+.1%} of the limit"


run(main)
