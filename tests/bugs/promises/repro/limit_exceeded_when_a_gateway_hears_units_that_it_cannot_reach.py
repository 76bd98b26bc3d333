#!/usr/bin/env python3
"""Under an export limit one turbine gives it all, as the others are derated. Three are let go. What the gateways send then reaches only one host,
which has no replica of those three, but they still hear every host. The 10 s mean must stay within 0.5% of the limit. With --control the cut is in both
directions. With --one-gateway the other is dead before, so that only one gateway is cut."""
import asyncio
import sys

from lab import IS_CONTROL, Site, now, run

LIMIT_W = 450_000


async def main(folder):
    site = await Site(folder, turbines=6, hosts=6).up()
    unreached = [turbine for turbine in range(6) if 0 not in site.plan["units"][turbine]["hosts"]]
    giver = min(set(range(6)) - set(unreached))
    await site.saved(0, "/setpoints", {"turbines": [turbine for turbine in range(6) if turbine != giver], "power_limit_w": 0})
    await site.call(0, "/export-limit", {"limit_w": LIMIT_W, "ramp_w_s": 10**9})
    if "--one-gateway" in sys.argv:
        await site.kill("g1")
    await asyncio.sleep(31)
    await site.saved(0, "/setpoints", {"turbines": unreached, "power_limit_w": 500_000})
    rules, readings = [site.udp(site.gateways, site.hosts[1:])] + [site.udp(site.hosts[1:], site.gateways)] * IS_CONTROL, {}
    with site.cut(*rules):
        began = now()
        while now() - began < 25:
            if reading := site.meters():
                readings[reading[0]] = sum(reading[1])
            await asyncio.sleep(0.1)
    means = [(readings[end] - readings[start]) / (end - start) for start in readings for end in readings if 9.5 < end - start < 10.5]
    return max(means) > 1.005 * LIMIT_W, f"with turbines {unreached} out of reach, the highest 10 s mean was {max(means) / LIMIT_W - 1:+.2%} of the limit"


run(main)
