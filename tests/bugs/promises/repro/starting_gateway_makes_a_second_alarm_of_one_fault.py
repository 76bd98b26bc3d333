#!/usr/bin/env python3
"""A host dies for good, both gateways raise `host_lost`, and it is acknowledged. One gateway restarts on its intact disk, whose syncs
take 0.5 s, while the other runs on. One cause must be one alarm, and the acknowledgement must stay. With --control the disk is fast."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=6, hosts=6, preload=True).up()

    async def alarms():
        listed = (await site.get(1, "/alarms?show=all")).get("alarms", [])
        return [(one["id"], one["state"]) for one in listed if one["id"].startswith("host_lost-0-")]

    await site.kill("h0")
    ((alarm, _),) = await need(alarms, "the alarm")
    await asyncio.sleep(2)
    await site.saved(1, f"/alarms/{alarm}/acknowledge", {})
    await site.terminate("g0")
    with site.skewed("sync", 0 if IS_CONTROL else 0.5, "g0"):
        site.start("g0")
        await asyncio.sleep(12)
    await need(lambda: site.get(0, "/alarms"), "the gateway")
    await asyncio.sleep(3)
    after = await need(alarms, "the alarms")
    return after != [(alarm, "acknowledged")], f"for one host that has been dead throughout, the alarms are {after}"


run(main)
