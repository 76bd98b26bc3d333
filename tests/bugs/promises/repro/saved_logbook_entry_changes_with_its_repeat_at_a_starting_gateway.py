#!/usr/bin/env python3
"""A logbook entry is saved. The gateways restart with their clocks an hour behind, on disks whose syncs take 0.1 s, and a program
repeats the entry with its key as soon as it can. The entry must stay as it was. With --control the clocks are right."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site, note = await Site(folder, turbines=2, hosts=3, preload=True).up(), {"text": "divers are out", "key": "note-1"}

    async def is_taken():
        return (await site.call(0, "/logbook", note))["status"] == 201

    await site.saved(0, "/logbook", {"text": "divers go down"})
    await site.saved(0, "/logbook", note)
    before = (await site.get(1, "/logbook"))["entries"]
    await site.kill(*site.gateways)
    with site.skewed("wall", 0 if IS_CONTROL else -3600, *site.gateways):
        with site.skewed("sync", 0.1, *site.gateways):
            site.start(*site.gateways)
            await need(is_taken, "the repeat")
        await need(site.is_whole, "the gateways")
    await asyncio.sleep(0.5)
    after = (await site.get(1, "/logbook"))["entries"]
    return after != before, f"newest first, the logbook was {before} and is {after}"


run(main)
