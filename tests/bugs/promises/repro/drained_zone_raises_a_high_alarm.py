#!/usr/bin/env python3
"""Each of three zones has one host. One host is drained and shut down. A drained host may be down without an alarm.
With --control the site has no zones."""
import asyncio

from lab import IS_CONTROL, Site, run


async def main(folder):
    site = await Site(folder, turbines=3, hosts=3, zones=0 if IS_CONTROL else 3).up()
    await asyncio.sleep(2)
    site.tidal("drain", 0, "--dir", site.site)
    await site.terminate("h0")
    await asyncio.sleep(12)
    alarms = [f"[{one['priority']}] {one['message']}" for one in (await site.get(0, "/alarms"))["alarms"]]
    return alarms, f"with the drained host down, the alarms are {alarms}"


run(main)
