#!/usr/bin/env python3
"""A unit's three replicas stall twelve times for 1.5 s, and the turbine is restarted as soon as they are back. Each of the twelve latched stops
must have its 201 cycles at some gateway. With --control the stalls are 5 s apart."""
import asyncio
import signal

from lab import IS_CONTROL, Site, need, outcome, results, run, send


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    await asyncio.sleep(2)

    async def restart():
        call = await site.call(0, "/restart", {"turbines": [0]})
        return outcome(call) == "saved" and results(call)[0]["stop"]

    stops = []
    for _ in range(12):
        await site.freeze(replicas := site.pids((0, 0), (0, 1), (0, 2)))
        await asyncio.sleep(1.5)
        send(replicas, signal.SIGCONT)
        stops.append(await need(restart, "the restart"))
        await asyncio.sleep(5 if IS_CONTROL else 0.3)
    await asyncio.sleep(20)
    cycles = {since: [len((await site.get(gateway, f"/stops/0-{since}")).get("cycles", [])) for gateway in (0, 1)] for since in stops}
    return any(max(counts) < 201 for counts in cycles.values()), f"the cycles recorded of each stop, at each gateway: {cycles}"


run(main)
