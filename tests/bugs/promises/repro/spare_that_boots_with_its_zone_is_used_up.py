#!/usr/bin/env python3
"""A zone of three hosts and a spare loses its power for longer than `spare_after_s`. Its four machines then boot
one second apart, the spare second. No spare may take over for a lost zone, so it must still be there for a host
that dies later. With --control the spare keeps its power."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=3, hosts=9, spares=1, zones=3, spare_after_s=5).up()

    async def moved():
        rows = [await site.row(turbine) for turbine in range(site.turbines)]
        return [row["turbine"] for row in rows if any(one["host"] == 9 for one in row["replicas"])]

    lost = ["h0", "h3", "h6"] if IS_CONTROL else ["h0", "h9", "h3", "h6"]
    await site.kill(*lost)
    await asyncio.sleep(8)
    for host in lost:
        site.start(host)
        await asyncio.sleep(1)
    await asyncio.sleep(2)
    await need(site.is_whole, "the zone to return")
    after = await moved()
    await site.kill("h1")
    await asyncio.sleep(10)
    whole = [row["whole_replicas"] for row in await site.rows()]
    return bool(after), f"turbines with a replica on the spare after the outage: {after}; whole replicas 10 s after host 1 then died: {whole}"


run(main)
