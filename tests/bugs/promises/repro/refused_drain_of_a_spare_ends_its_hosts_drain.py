#!/usr/bin/env python3
"""G4. A spare stands in for host 0, and is being drained through a gateway whose orders are lost for a moment. In that moment
its replica is handed back through the other gateway, and host 0 is drained there, with a 200. Nobody undrains host 0, so it must
stay drained. With --control nobody drains the spare."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, spares=1, spare_after_s=1).up()

    async def is_on_spare():
        return 3 in [one["host"] for one in (await site.row(0))["replicas"]] and await site.is_whole()

    async def drained_hosts():
        return [one["host"] for one in (await site.row(0, 1))["replicas"] if one["drained"]]

    await site.kill("h0")
    await need(is_on_spare, "the spare to take over")
    site.start("h0")
    await asyncio.sleep(3)
    with site.cut(site.udp(["g0"], ["h0", "h1", "h2", "h3"])):
        first = asyncio.create_task(site.call(0, "/hosts/3/drain", {}) if not IS_CONTROL else site.call(0, "/status"))
        await asyncio.sleep(0.05)
        for path, body in ("/places/move", {"host": 0}), ("/hosts/0/drain", {}):
            if (call := await site.call(1, path, body))["status"] != 200:
                raise CannotSetUp(f"{path} got {call['answer']}")
        before = await drained_hosts()
    status = (await first)["status"]
    await asyncio.sleep(1)
    after = await drained_hosts()
    return after != [0], f"the drain of host 0 got 200, and the drained hosts were {before}; the other call got {status}, and now they are {after}"


run(main)
