#!/usr/bin/env python3
"""Four gateways are cut into two pairs. An entry is saved at one pair, and its repeat at the other. Both answers must give the id that the entry
then keeps. With --control there is no cut."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, gateways=4).up()
    entry = {"text": "divers are out of the water", "key": "k1"}
    with site.cut(*([] if IS_CONTROL else [site.link("g2", "g3")])):
        await asyncio.sleep(2)
        first = await site.saved(0, "/logbook", entry)
        await site.kill("g0", "g1")
    await asyncio.sleep(3)
    answered = [one["answer"]["id"] for one in (first, await site.saved(2, "/logbook", entry))]
    site.start("g0", "g1")
    await need(site.is_whole, "the first pair")
    await asyncio.sleep(1)
    kept = [one["id"] for one in (await site.get(2, "/logbook"))["entries"]]
    return {*answered} != {*kept}, f"it was saved as {answered}, and is kept as {kept}"


run(main)
