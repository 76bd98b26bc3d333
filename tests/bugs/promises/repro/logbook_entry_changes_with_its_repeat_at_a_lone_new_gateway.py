#!/usr/bin/env python3
"""A logbook entry is saved. The first gateway comes back alone, with an empty disk and its clock an hour behind, and a program repeats
the entry there with its key. When the second is back, the entry must be as it was. With --control the clock is right."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site, note = await Site(folder, turbines=2, hosts=3, preload=True).up(), {"text": "divers are out", "key": "note-1"}
    await site.saved(0, "/logbook", {"text": "divers go down"})
    await site.saved(0, "/logbook", note)
    before = (await site.get(1, "/logbook"))["entries"]
    await site.kill(*site.gateways)
    site.write_disks({("gateway", 0): {}})
    with site.skewed("wall", 0 if IS_CONTROL else -3600, "g0"):
        site.start("g0")
        await need(lambda: site.get(0, "/logbook"), "the first gateway")
        repeat = await site.call(0, "/logbook", note)
    site.start("g1")
    await need(site.is_whole, "the gateways")
    await asyncio.sleep(0.5)
    after = (await site.get(1, "/logbook"))["entries"]
    return after != before, f"the repeat got {repeat['status']}; newest first, the logbook was {before} and is {after}"


run(main)
