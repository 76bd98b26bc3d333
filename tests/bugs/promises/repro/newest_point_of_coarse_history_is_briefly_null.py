#!/usr/bin/env python3
"""A gateway has heard every turbine for 25 s. Its history in steps of 10 s is then read for 12 s, and the newest point must never be a
gap. With --control it is read in steps of 1 s."""
import asyncio

from lab import IS_CONTROL, Site, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    await asyncio.sleep(25)
    newest = []
    for _ in range(120):
        newest.append((await site.get(0, f"/history?last_s={600 if IS_CONTROL else 6000}"))["power_w"][-1])
        await asyncio.sleep(0.1)
    return None in newest, f"the newest point was null in {newest.count(None)} of {len(newest)} answers"


run(main)
