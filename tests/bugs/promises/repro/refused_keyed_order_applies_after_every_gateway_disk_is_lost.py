#!/usr/bin/env python3
"""O1, O2. Two replicas pause, so a keyed change expires, and the unit refuses it. Both gateways then lose their disks, and come back.
The client repeats its change, which must not apply. With --control the disks are kept."""
import asyncio
import signal

from lab import IS_CONTROL, CannotSetUp, Site, need, outcome, results, run, send

ORDER = {"turbines": [0], "power_limit_w": 450_000}


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(1)
    await site.freeze(replicas := site.pids((0, 0), (0, 1)))
    asyncio.get_running_loop().call_later(0.6, send, replicas, signal.SIGCONT)
    await site.call(0, "/setpoints", ORDER, key="limit-0")
    await asyncio.sleep(0.3)
    if outcome(first := await site.call(0, "/setpoints", ORDER, key="limit-0")) != "refused":
        raise CannotSetUp(f"the change is {results(first)}")
    await asyncio.sleep(1)
    await site.kill(*site.gateways)
    site.write_disks({} if IS_CONTROL else {("gateway", 0): {}, ("gateway", 1): {}})
    site.start(*site.gateways)
    await need(site.is_whole, "the gateways")
    await asyncio.sleep(5)  # until the unit has forgotten the request itself
    repeat = await site.call(1, "/setpoints", ORDER, key="limit-0")
    await asyncio.sleep(1)
    limit_w = (await site.row(0))["power_limit_w"]
    return limit_w == 450_000, f"it was refused ({results(first)[0]['reason']}), its repeat is {outcome(repeat)}, and the limit is {limit_w}"


run(main)
