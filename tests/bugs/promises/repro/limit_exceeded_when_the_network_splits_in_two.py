#!/usr/bin/env python3
"""X1. The link between two rooms fails. Each has a gateway and half of the hosts, and both still reach the turbines, so
every unit keeps a majority on one side. Some turbines had been stopped. The 10 s mean must stay within 0.5% of the
export limit. With --control the link holds."""
import asyncio
from itertools import combinations

from lab import IS_CONTROL, CannotSetUp, Site, run

LIMIT_W = 600_000


async def main(folder):
    site = await Site(folder, turbines=8, hosts=8).up()
    units = [{f"h{host}" for host in unit["hosts"]} for unit in site.plan["units"]]
    halves = [(set(left), set(site.hosts) - set(left)) for left in combinations(site.hosts, 4)]
    left, right = next((rooms for rooms in halves if all(any(unit <= room for unit in units) for room in rooms)), (None, None))
    if not left:
        raise CannotSetUp("no split leaves a whole unit in each room")
    shared = [turbine for turbine, unit in enumerate(units) if unit & left and unit & right]
    await site.saved(0, "/setpoints", {"turbines": shared[:4], "run": False})
    await site.saved(0, "/export-limit", {"limit_w": LIMIT_W, "ramp_w_s": 10**9})
    await asyncio.sleep(25)
    before_w = await site.mean_power_w(5)
    left, right = [*left, "g0"], [*right, "g1"]
    with site.cut(*[] if IS_CONTROL else [site.udp(left, right), site.udp(right, left), site.link("g0", "g1")]):
        await asyncio.sleep(30)
        mean_w = await site.mean_power_w(10)
        shown = [await site.get(gateway, "/export-limit") for gateway in (0, 1)]
    return mean_w > 1.005 * LIMIT_W, (
        f"with turbines {shared[:4]} stopped the farm gave {before_w / LIMIT_W - 1:+.1%} of the limit, and 30 s into the split {mean_w / LIMIT_W - 1:+.1%}; "
        f"the gateways say {[{key: one[key] for key in ('state', 'in_force', 'exceeded', 'gateway', 'silent', 'mean_w')} for one in shown]}")


run(main)
