#!/usr/bin/env python3
"""A gateway and a host die together. The other gateway raises `host_lost`, which is acknowledged. The first comes back on its intact
disk, whose syncs take 0.5 s. The host is dead throughout, so that must stay one alarm, acknowledged. With --control the disk is fast."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=6, hosts=6, preload=True).up()

    async def alarms():
        listed = (await site.get(1, "/alarms?show=all")).get("alarms", [])
        return [(one["id"], one["state"]) for one in listed if one["id"].startswith("host_lost-0-")]

    await site.kill("h0", "g0")
    ((alarm, _),) = await need(alarms, "the alarm")
    await site.call(1, f"/alarms/{alarm}/acknowledge", {})
    await asyncio.sleep(2)
    with site.skewed("sync", 0 if IS_CONTROL else 0.5, "g0"):
        site.start("g0")
        await asyncio.sleep(12)
    await need(lambda: site.get(0, "/alarms"), "the gateway")
    await asyncio.sleep(3)
    after = await need(alarms, "the alarms")
    return after != [(alarm, "acknowledged")], f"for one host that has been dead throughout, the alarms are {after}"


run(main)
