#!/usr/bin/env python3
"""One of three zones loses its power for longer than `spare_after_s`. Its three hosts then boot one second
apart. No spare may take over for a lost zone, and the loss of another zone must then stop no turbine.
With --control they boot at the same moment. With --small a zone has two hosts, as in deploy/array.toml,
and they boot at the same moment."""
import asyncio
import sys

from lab import IS_CONTROL, Site, need, run

IS_SMALL = "--small" in sys.argv


async def main(folder):
    hosts = 6 if IS_SMALL else 9
    site = await Site(folder, turbines=3, hosts=hosts, spares=1, zones=3, spare_after_s=5).up()

    async def moved():
        rows = [await site.row(turbine) for turbine in range(site.turbines)]
        return [row["turbine"] for row in rows if any(one["host"] == hosts for one in row["replicas"])]

    lost = site.hosts[1::3]
    await site.kill(*lost)
    await asyncio.sleep(8)
    during = await moved()
    for host in lost:
        site.start(host)
        await asyncio.sleep(0 if IS_CONTROL or IS_SMALL else 1)
    await asyncio.sleep(2)
    await need(site.is_whole, "the zone to return")
    after = await moved()
    await site.kill(*site.hosts[0::3], f"h{hosts}")  # the spare's zone
    await asyncio.sleep(2)
    stopped = [row["turbine"] for row in await site.rows() if row["state"] == "safe_stop"]
    return bool(after), f"turbines with a replica on the spare: {during} in the outage, {after} after it; stopped by the loss of the spare's zone: {stopped}"


run(main)
