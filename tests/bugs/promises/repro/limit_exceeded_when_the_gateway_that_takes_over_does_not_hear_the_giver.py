#!/usr/bin/env python3
"""Under an export limit one turbine gives it all, as the others are derated. The gateway that stands by has long been cut from that turbine's three
hosts. The acting gateway dies, and the others are let go. The 10 s mean must stay within 0.5% of the limit. With --control nothing is cut.
With --earlier they are let go 4 s before it dies."""
import asyncio
import sys

from lab import IS_CONTROL, CannotSetUp, Site, now, run

LIMIT_W = 450_000


async def main(folder):
    site = await Site(folder, turbines=6, hosts=6).up()
    hosts = [site.machine_of((0, seat)) for seat in range(3)]
    others = [turbine for turbine in range(6) if any(site.machine_of((turbine, seat)) not in hosts for seat in range(3))]
    await site.saved(0, "/setpoints", {"turbines": [1, 2, 3, 4, 5], "power_limit_w": 0})
    await site.call(0, "/export-limit", {"limit_w": LIMIT_W, "ramp_w_s": 10**9})
    await asyncio.sleep(5)
    acting = (await site.get(0, "/export-limit"))["gateway"]
    other, readings = [f"g{1 - acting}"], {}
    with site.cut(*[] if IS_CONTROL else [site.udp(other, hosts), site.udp(hosts, other)]):
        await asyncio.sleep(26)
        if (await site.get(acting, "/export-limit"))["gateway"] != acting:
            raise CannotSetUp("the other gateway took over")
        release = {"turbines": others, "power_limit_w": 500_000}
        if "--earlier" in sys.argv:
            await site.saved(acting, "/setpoints", release)
            await asyncio.sleep(4)
        await site.kill(f"g{acting}")
        if "--earlier" not in sys.argv:
            await site.call(1 - acting, "/setpoints", release)
        began = now()
        while now() - began < 16:
            if reading := site.meters():
                readings[reading[0]] = sum(reading[1])
            await asyncio.sleep(0.1)
    means = [(readings[end] - readings[start]) / (end - start) for start in readings for end in readings if 9.5 < end - start < 10.5]
    return max(means) > 1.005 * LIMIT_W, f"with turbines {others} let go, the highest 10 s mean was {max(means) / LIMIT_W - 1:+.2%} of the limit"


run(main)
