#!/usr/bin/env python3
"""A gateway loses its link to the hosts for 2.3 s in the middle of a drain. The drain is repeated at the other
gateway, gets 200, and the host is switched off. It must stay drained, and so get no spare.
With --control the link is lost just before the first drain."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, now, run


async def main(folder):
    site = await Site(folder, turbines=6, hosts=3, spares=1, spare_after_s=2).up()

    async def look():
        replicas = [one for turbine in range(site.turbines) for one in (await site.row(turbine, 1))["replicas"]]
        return sum(one["drained"] for one in replicas), sum(one["host"] == 3 for one in replicas)

    if not IS_CONTROL:
        first = asyncio.create_task(site.call(0, "/hosts/0/drain", {}))
        await asyncio.sleep(0.03)
    began = now()
    with site.cut(site.udp(["g0"], site.hosts), site.udp(site.hosts, ["g0"])):
        if IS_CONTROL:
            await asyncio.sleep(0.5)
            first = asyncio.create_task(site.call(0, "/hosts/0/drain", {}))
        await asyncio.sleep(0.6)
        if first.done() and not IS_CONTROL:
            raise CannotSetUp("the drain was over before the link was lost")
        if (second := await site.call(1, "/hosts/0/drain", {}))["status"] != 200:
            raise CannotSetUp(f"the second drain got {second['answer']}")
        await site.kill("h0")
        before = await look()
        await asyncio.sleep(began + 2.3 - now())
    await asyncio.sleep(5)
    after, first = await look(), await first
    return after != before, f"(replicas drained, replicas on the spare): {before} before the link returned, {after} after; the first drain got {first['status']}"


run(main)
