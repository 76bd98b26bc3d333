#!/usr/bin/env python3
"""While gateway 1 is off the network, the export limit is raised, one unit is cut from the gateways, and the limit is lowered again. Gateway 1
returns and learns both orders, and gateway 0 stops. It must count the silent turbine at the higher share, so that 30 s later the farm is within
0.5% of the limit. With --control gateway 1 is never away."""
import asyncio

from lab import IS_CONTROL, Site, need, run

LIMIT_W = 900_000


async def main(folder):
    site = await Site(folder, turbines=6, hosts=6).up()
    hosts = [site.machine_of((0, seat)) for seat in range(3)]

    async def order(limit_w):
        return (await site.call(0, "/export-limit", {"limit_w": limit_w, "ramp_w_s": 10**9}))["status"]

    async def has_caught_up():
        return (await site.get(1, "/export-limit")).get("order") == (await site.get(0, "/export-limit")).get("order")

    answers = [await order(LIMIT_W)]
    await asyncio.sleep(2)
    away = [] if IS_CONTROL else [site.udp(["g1"], site.hosts), site.udp(site.hosts, ["g1"]), site.link(*site.gateways)]
    absence = site.cut(*away)
    absence.__enter__()
    await asyncio.sleep(2)
    answers.append(await order(2_900_000))
    await asyncio.sleep(2)
    with site.cut(site.udp(site.gateways, hosts), site.udp(hosts, site.gateways)):
        await asyncio.sleep(1)
        answers.append(await order(LIMIT_W))
        absence.__exit__(None, None, None)
        await need(has_caught_up, "gateway 1 to have the order")
        await asyncio.sleep(3)
        await site.terminate("g0")
        await asyncio.sleep(30)
        mean_w = await site.mean_power_w(10)
        status = await site.get(1, "/export-limit")
    shown = {name: status[name] for name in ("state", "limit_w", "output_w", "lacking", "in_force", "exceeded")}
    return mean_w > 1.005 * LIMIT_W, f"the orders got {answers}; the 10 s mean is {mean_w / LIMIT_W - 1:+.1%} of the limit; gateway 1 shows {shown}"


run(main)
