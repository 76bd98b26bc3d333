#!/usr/bin/env python3
"""O1. A keyed change is saved, and then another. Each host gets a new disk in turn, and rejoins. Both gateways then lose their disks, and the
client repeats its change, which must not apply again. With --control the hosts keep their disks."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, need, outcome, results, run

ORDER = {"turbines": [0], "power_limit_w": 450_000}


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(1)
    if outcome(first := await site.call(0, "/setpoints", ORDER, key="limit-0")) != "saved":
        raise CannotSetUp(f"the first attempt is {results(first)}")
    await site.saved(0, "/setpoints", {"turbines": [0], "power_limit_w": 200_000})
    for replica in (0, 0), (0, 1), (0, 2):
        await site.kill(host := site.machine_of(replica))
        site.write_disks({} if IS_CONTROL else {replica: {}})
        await asyncio.sleep(1)
        site.start(host)
        await need(site.is_whole, "the host to rejoin")
        await asyncio.sleep(1)
    await site.kill(*site.gateways)
    site.write_disks({("gateway", 0): {}, ("gateway", 1): {}})
    site.start(*site.gateways)
    await need(site.is_whole, "the gateways")
    await asyncio.sleep(1)
    repeat = await site.call(1, "/setpoints", ORDER, key="limit-0")
    await asyncio.sleep(1)
    limit_w = (await site.row(0))["power_limit_w"]
    return limit_w == 450_000, f"the repeat is {outcome(repeat)}, and the limit is {limit_w}"


run(main)
