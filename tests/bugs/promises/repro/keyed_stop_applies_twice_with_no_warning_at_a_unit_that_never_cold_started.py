#!/usr/bin/env python3
"""O2. A keyed bare stop is saved. Its unit forgets it with no cold start: each host gets a new disk in turn or, with --later, 16 other keyed
stops follow. Both gateways lose their disks. An operator starts the turbine, and the first client repeats its stop. That may apply again,
but must then say that it may be the second. With --control the unit is given no cause to forget."""
import asyncio
import sys

from lab import IS_CONTROL, CannotSetUp, Site, need, outcome, results, run

STOP = {"turbines": [0], "run": False}


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(1)
    if outcome(first := await site.call(0, "/setpoints", STOP, key="stop")) != "saved":
        raise CannotSetUp(f"the first attempt is {results(first)}")
    if "--later" in sys.argv:
        for number in range(0 if IS_CONTROL else 16):
            await site.call(0, "/setpoints", STOP, key=f"later-{number}")
    else:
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
    await site.saved(1, "/setpoints", {"turbines": [0], "run": True})
    await asyncio.sleep(5)  # until the unit has forgotten the request itself
    repeat = results(await site.call(1, "/setpoints", STOP, key="stop"))[0]
    await asyncio.sleep(1)
    runs = (await site.row(0))["run"]
    return not runs and "second" not in repeat.get("detail", ""), f"the repeat got {repeat}, and run is {runs}"


run(main)
