#!/usr/bin/env python3
"""Hosts 1 and 4 are a zone. Host 1 is drained and switched off, and then host 4 dies. The idle spare must take over
host 4. With --control host 1 keeps running."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, run, until


async def main(folder):
    site = await Site(folder, turbines=4, hosts=6, zones=3, spares=1, spare_after_s=2).up()
    if (call := await site.call(0, "/hosts/1/drain", {}))["status"] != 200:
        raise CannotSetUp(f"the drain got {call['answer']}")
    if not IS_CONTROL:
        await site.kill("h1")
    await asyncio.sleep(1)
    await site.kill("h4")

    async def has_moved():
        return 4 not in [one["host"] for turbine in range(site.turbines) for one in (await site.row(turbine))["replicas"]]

    is_moved = await until(has_moved, 12)
    return not is_moved, "the spare took over" if is_moved else "12 s after host 4 died, the spare has not taken over"


run(main)
