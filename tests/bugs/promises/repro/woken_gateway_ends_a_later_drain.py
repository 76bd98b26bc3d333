#!/usr/bin/env python3
"""A gateway hangs in the middle of a drain. The engineer repeats the drain at the other gateway, gets 200, and
switches the host off. When the first gateway wakes, the host must stay drained, and so get no spare.
With --control the gateway hangs just before the first drain."""
import asyncio
import signal

from lab import IS_CONTROL, CannotSetUp, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=12, hosts=3, spares=1, spare_after_s=2).up()
    gateway = site.children("g0")
    if IS_CONTROL:
        await site.freeze(gateway)
    first = asyncio.create_task(site.call(0, "/hosts/0/drain", {}))
    await asyncio.sleep(0.06)
    await site.freeze(gateway)
    await asyncio.sleep(2)
    if first.done():
        raise CannotSetUp("the drain was over before its gateway hung")
    if (second := await site.call(1, "/hosts/0/drain", {}))["status"] != 200:
        raise CannotSetUp(f"the second drain got {second['answer']}")
    await site.kill("h0")

    async def look():
        replicas = [one for turbine in range(site.turbines) for one in (await site.row(turbine, 1))["replicas"]]
        return sum(one["drained"] for one in replicas), sum(one["host"] == 3 for one in replicas)

    await asyncio.sleep(8)
    before = await look()
    send(gateway, signal.SIGCONT)
    await asyncio.sleep(4)
    after, first = await look(), await first
    return after != before, f"(replicas drained, replicas on the spare): {before} before the gateway woke, {after} after; it answered {first['status']}"


run(main)
