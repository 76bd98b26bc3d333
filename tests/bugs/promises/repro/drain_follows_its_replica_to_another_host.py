#!/usr/bin/env python3
"""A spare stands in for host 0, and is being drained through a gateway whose orders are lost for a moment. In that moment
its replica is handed back through the other. Nobody has drained host 0. With --control the hand-back comes first."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, spares=1, spare_after_s=1).up()

    async def is_on_spare():
        return 3 in [one["host"] for one in (await site.row(0))["replicas"]] and await site.is_whole()

    async def hand_back():
        if (call := await site.call(1, "/places/move", {"host": 0}))["status"] != 200:
            raise CannotSetUp(f"the hand-back got {call['answer']}")

    await site.kill("h0")
    await need(is_on_spare, "the spare to take over")
    site.start("h0")
    await asyncio.sleep(3)
    if IS_CONTROL:
        await hand_back()
    with site.cut(site.udp(["g0"], ["h0", "h1", "h2", "h3"])):
        drain = asyncio.create_task(site.call(0, "/hosts/3/drain", {}))
        await asyncio.sleep(0.05)
        await hand_back()
    status = (await drain)["status"]
    await site.call(0, "/hosts/3/undrain", {})
    await asyncio.sleep(1)
    drained = [one["host"] for one in (await site.row(0))["replicas"] if one["drained"]]
    return bool(drained), f"the drain of host 3 got {status}; after its undrain, the drained hosts are {drained}"


run(main)
