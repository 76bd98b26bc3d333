#!/usr/bin/env python3
"""Of three gateways, the first is paused and the third dies. The second raises `gateway_lost` for it, which is acknowledged. The
first wakes. One cause must be one alarm, and the acknowledgement must stay. With --control no gateway is paused."""
import asyncio
import signal

from lab import IS_CONTROL, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3, gateways=3).up()
    await asyncio.sleep(8)

    async def alarms():
        return [one for one in (await site.get(1, "/alarms?show=all"))["alarms"] if one["id"].startswith("gateway_lost-2")]

    paused = [] if IS_CONTROL else site.pids(("gateway", 0))
    await site.freeze(paused)
    await site.kill("g2")
    (alarm,) = await need(alarms, "the alarm")
    await site.call(1, f"/alarms/{alarm['id']}/acknowledge", {})
    await asyncio.sleep(8)
    send(paused, signal.SIGCONT)
    await asyncio.sleep(10)
    after = [(one["id"], one["state"]) for one in await alarms()]
    return len(after) > 1, f"for one gateway that has been dead throughout, the alarms are {after}"


run(main)
