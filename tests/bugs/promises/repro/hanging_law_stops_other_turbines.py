#!/usr/bin/env python3
"""Half of 96 turbines run a law that hangs at one power limit, and one order gives them that limit.
The others run the shipped law, and must not stop. Needs `cmake --build build --target faulty_laws`.
With --control the law crashes instead."""
import asyncio
import os

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, run

TURBINES, HOSTS, FAULTY = map(int, os.environ.get("SIZE", "96 12 48").split())


async def main(folder):
    async def sound_ones():
        return [(row["missed_cycles"], row["released_stops"] + ("stop" in row), "stop" in row) for row in (await site.rows())[FAULTY:]]

    async def are_calm():
        first = await sound_ones()
        await asyncio.sleep(2)
        then = await sound_ones()
        return all(old[1] == new[1] for old, new in zip(first, then)) and then

    site = Site(folder, TURBINES, HOSTS)
    site.program, faulty = TIDAL.parent / "faulty_laws/tidal", {"turbines": list(range(FAULTY))}
    if not site.program.exists():
        raise CannotSetUp("needs the target faulty_laws")
    await site.up()
    if (await site.call(0, "/laws/switch", faulty | {"law": "crashing" if IS_CONTROL else "endless"}))["status"] != 200:
        raise CannotSetUp("the law was not switched")
    await asyncio.sleep(1)
    before = await need(are_calm, "two seconds in which no turbine stops with no fault", 60)
    await site.call(0, "/setpoints", faulty | {"power_limit_w": 200_000})
    await asyncio.sleep(2)
    missed, stops, latched = zip(*([new - old for old, new in zip(*pair)] for pair in zip(before, await sound_ones())))
    return sum(stops) > 0, f"of {len(stops)} turbines with a sound law, {sum(map(bool, stops))} stopped and {sum(latched)} latched; one missed {max(missed)} cycles"


run(main)
