#!/usr/bin/env python3
"""A turbine rides through three stops, and `frequent_stops` is acknowledged. One gateway restarts, and 12 s later the turbine rides
through three more. It has stopped often all along, so that must stay one alarm. With --control no gateway restarts."""
import asyncio
import signal

from lab import IS_CONTROL, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()

    async def alarms():
        return [(one["id"], one["state"]) for one in (await site.get(1, "/alarms?show=all"))["alarms"] if one["kind"] == "frequent_stops"]

    async def stops_often_at_the_first():
        await site.freeze(two := site.pids((0, 0), (0, 1)))
        await asyncio.sleep(0.1)
        send(two, signal.SIGCONT)
        await asyncio.sleep(2)
        return (await site.row(0)).get("stops_often")

    await need(stops_often_at_the_first, "three stops")
    ((name, _),) = await need(alarms, "the alarm")
    await site.saved(0, f"/alarms/{name}/acknowledge", {})
    if not IS_CONTROL:
        await site.terminate("g0")
        site.start("g0")
    await asyncio.sleep(12)
    await need(stops_often_at_the_first, "three more stops")
    after = await alarms()
    return after != [(name, "acknowledged")], f"the alarms are {after}"


run(main)
