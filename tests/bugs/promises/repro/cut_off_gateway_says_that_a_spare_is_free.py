#!/usr/bin/env python3
"""The network splits, with host 0 and gateway 0 on the small side, and a spare takes over host 0's replicas.
Gateway 0 must answer neither a hand-back nor a drain of the spare with 200 while the spare leads a unit.
With --control only host 0 is cut off."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=3, hosts=3, spares=1, spare_after_s=2).up()
    small = ["h0"] if IS_CONTROL else ["h0", "g0"]
    rest = [one for one in site.address if one not in small]

    async def on_spare():
        return [one.get("role") for turbine in range(site.turbines) for one in (await site.row(turbine, 1))["replicas"] if one["host"] == 3]

    async def spare_leads():
        return "leading" in await on_spare()

    with site.cut(site.udp(small, rest), site.udp(rest, small)):
        await need(spare_leads, "the spare to lead")
        moved = (await site.call(0, "/places/move", {"host": 0}))["status"]
        drained = (await site.call(0, "/hosts/3/drain", {}))["status"]
        await asyncio.sleep(0.5)
        roles = await on_spare()
    broken = moved == 200 and roles or drained == 200 and "leading" in roles
    return broken, f"the hand-back got {moved} and the spare's drain {drained}; the spare's replicas are {roles}"


run(main)
